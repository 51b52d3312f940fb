package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.Table;
import dev.untaint.client.AdminClient;
import java.io.PrintWriter;
import tools.jackson.databind.JsonNode;

/** Prints the summary of a repair for a terminal, section by section as the server computes them. */
final class ReportPrinter {
    static final String INCOMPLETE_EXPOSED =
            "exposed queries may be missing, because a shard crashed, is down or dropped query records";

    private static final int MAX_SAMPLE_ROWS = 20;
    private static final int MAX_VIOLATION_ROWS = 1_000;

    private final ConnectionOptions options;
    private final AdminClient admin;
    private final String id;

    ReportPrinter(ConnectionOptions options, AdminClient admin, String id) {
        this.options = options;
        this.admin = admin;
        this.id = id;
    }

    /** Returns the number of requests that the report covers. With {@code refresh}, it is computed again. */
    long printReport(boolean refresh) throws InterruptedException {
        if (refresh) {
            admin.refreshSummary(id);
        }
        JsonNode changes = admin.awaitSummarySection(id, "changes");
        printTable("Changed fields by service", changes.path("services"), "service", "fields");
        printSample("Changes", "changes", MAX_SAMPLE_ROWS, "service", "key", "field", "before", "after");
        printTable(
                "Fields that tainted the most requests",
                changes.path("top_fields"),
                "service",
                "key",
                "field",
                "tainted_requests");
        printTable("Effects of the tainted requests", changes.path("effects"), "service", "type", "status", "count");
        printSample(
                "Keys that break a rule of their service", "violations", MAX_VIOLATION_ROWS, "service", "key", "rule");
        JsonNode requests = admin.awaitSummarySection(id, "requests");
        printTable(
                "Tainted requests by handler",
                requests.path("handlers"),
                "service",
                "handler",
                "requests",
                "marked_requests",
                "writes");
        JsonNode exposed = admin.awaitSummarySection(id, "exposed");
        options.getOut()
                .printf(
                        "%nQueries that were served a corrupted value: %,d%n",
                        exposed.path("total").asLong());
        if (exposed.path("incomplete").asBoolean()) {
            options.getOut().println("Warning: " + INCOMPLETE_EXPOSED);
        }
        options.getOut().flush();
        return requests.path("total").asLong();
    }

    private void printSample(String title, String list, int maxRows, String... columns) throws InterruptedException {
        JsonNode page = admin.get(AdminClient.getRepairPath(id) + "/" + list + "?limit=" + maxRows);
        JsonNode rows = page.path("items");
        long total = page.path("total").asLong();
        String rest = " (%d of %,d; all: %s)"
                .formatted(rows.size(), total, options.formatCommand("repair export", id + " " + list));
        printTable(rows.size() < total ? title + rest : title, rows, columns);
    }

    private void printTable(String title, JsonNode rows, String... columns) {
        PrintWriter out = options.getOut();
        out.printf("%n%s%s%n", title, rows.isEmpty() ? ": none" : "");
        if (!rows.isEmpty()) {
            Table.of(rows, columns).print(out);
        }
        out.flush();
    }
}
