package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import java.io.PrintWriter;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Prints parts of the report of the repair {@code id} as tables. */
record ReportTables(ConnectionOptions options, AdminClient admin, String id) {
    static final int MAX_SAMPLE_ROWS = 20;

    void printGaps(String consequence, JsonNode section) {
        if (section.path("incomplete").asBoolean(false)) {
            String reasons = section.path("incomplete_reasons")
                    .valueStream()
                    .map(JsonNode::asString)
                    .collect(Collectors.joining("; "));
            TerminalText.printLine(options.getOut(), 0, "Warning: " + consequence + ": " + reasons);
        }
    }

    void printSample(String title, String list, int maxRows, String... columns) throws InterruptedException {
        JsonNode page = admin.get(AdminClient.getRepairPath(id) + "/" + list + "?limit=" + maxRows);
        JsonNode rows = page.path("items");
        long total = page.path("total").asLong();
        String rest = " (%d of %,d; all: %s)"
                .formatted(rows.size(), total, options.formatCommand("repair export", id + " " + list));
        String heading = title + (page.path("incomplete").asBoolean() ? " (incomplete)" : "");
        printTable(rows.size() < total ? heading + rest : heading, rows, columns);
    }

    void printTable(String title, JsonNode rows, String... columns) {
        PrintWriter out = options.getOut();
        out.printf("%n%s%s%n", title, rows.isEmpty() ? ": none" : "");
        if (!rows.isEmpty()) {
            Table.of(rows, columns).print(out);
        }
        out.flush();
    }
}
