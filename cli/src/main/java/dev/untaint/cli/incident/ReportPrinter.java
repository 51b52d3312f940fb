package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Prints the summary of a repair for a terminal, section by section as the server computes them. */
final class ReportPrinter {

    private static final int MAX_SAMPLE_ROWS = 20;
    private static final Duration EXPOSED_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_VIOLATION_ROWS = 1_000;

    private final ConnectionOptions options;
    private final AdminClient admin;
    private final String id;

    ReportPrinter(ConnectionOptions options, AdminClient admin, String id) {
        this.options = options;
        this.admin = admin;
        this.id = id;
    }

    /** Returns the number of requests that the report covers. With {@code refresh}, it is computed again. It fails
     * if someone else refreshes the report meanwhile, since the number would not be that of the printed rows. */
    long printReport(boolean committed, boolean refresh) throws InterruptedException {
        if (refresh) {
            admin.refreshSummary(id);
        }
        RepairStatus status = admin.getRepair(id);
        String asOf = readAsOf();
        JsonNode changes = admin.awaitSummarySection(id, "changes");
        printGaps(
                "broken rules may be missing" + (committed ? "" : ", and effects and values may not be evaluated"),
                changes);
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
                (status.isReplay() ? "Removed" : "Tainted") + " requests by handler",
                requests.path("handlers"),
                "service",
                "handler",
                "requests",
                "marked_requests",
                "writes");
        printGaps("the handlers and writes of some requests are missing", requests);
        printHonestRequests(status, admin.awaitSummarySection(id, "honest_requests"));
        for (JsonNode field : committed ? List.<JsonNode>of() : changes.path("pin_candidates")) {
            printPinAdvice(field);
        }
        printExposed(committed || refresh);
        options.getOut().flush();
        if (!committed && !readAsOf().equals(asOf)) {
            throw new IllegalArgumentException(
                    "the preview of repair " + id + " was computed again while it was printed; review it again: "
                            + options.formatCommand("repair preview", id));
        }
        return requests.path("total").asLong();
    }

    private void printHonestRequests(RepairStatus status, JsonNode honest) throws InterruptedException {
        if (status.isReplay()) {
            printTable(
                    "Replayed requests by handler",
                    honest.path("handlers"),
                    "service",
                    "handler",
                    "kept",
                    "changed_responses");
            printSample(
                    "Responses that would have differed",
                    "responses",
                    MAX_SAMPLE_ROWS,
                    "request_id",
                    "principal",
                    "outcome_before",
                    "output_before",
                    "outcome_after",
                    "output_after");
            printTable(
                    "Stopped requests by reason",
                    honest.path("stop_reasons"),
                    "service",
                    "handler",
                    "reason",
                    "requests");
        }
        if (!honest.path("stop_reasons").isEmpty()) {
            printSample(
                    "Stopped requests",
                    "stopped",
                    MAX_SAMPLE_ROWS,
                    "request_id",
                    "principal",
                    "service",
                    "handler",
                    "reason",
                    "pass");
        }
        if (!honest.path("pinned_writes").isEmpty()) {
            printTable(
                    "Writes of removed requests that pins keep",
                    honest.path("pinned_writes"),
                    "service",
                    "field",
                    "marked",
                    "writes");
            printSample(
                    "Kept writes",
                    "pinned-writes",
                    MAX_SAMPLE_ROWS,
                    "request_id",
                    "marked",
                    "service",
                    "key",
                    "field",
                    "before",
                    "after");
        }
        PrintWriter out = options.getOut();
        long lostCount = honest.path("lost").asLong();
        if (status.isReplay()) {
            out.printf(
                    "%nHonest requests: %,d kept, %,d of them corrected; %,d lost%n",
                    honest.path("kept").asLong(), honest.path("corrected").asLong(), lostCount);
            if (honest.path("failed").asLong() > 0) {
                out.printf(
                        "Warning: %,d of the kept requests had succeeded, and fail in the replay.%n",
                        honest.path("failed").asLong());
            }
            return;
        }
        out.printf("%nHonest requests: %,d lost%n", lostCount);
        if (lostCount > 0) {
            JsonNode replayable = honest.path("replayable");
            String command = status.isDone() ? options.formatCommand("repair resubmit", id) : "plan with --replay";
            TerminalText.printLine(
                    out,
                    0,
                    !replayable.isNumber()
                            ? "A replay may keep some of them; their service did not respond."
                            : replayable.asLong() == 0
                                    ? "A replay could run none of them again: their handlers are not RESUBMITTABLE."
                                    : "A replay could run up to %,d of them again: %s"
                                            .formatted(replayable.asLong(), command));
        }
    }

    /** The field's name is quoted and is no part of a command, because an attacker may have chosen it. */
    private void printPinAdvice(JsonNode field) {
        options.getOut().println();
        TerminalText.printLine(
                options.getOut(),
                0,
                "Worth pinning: field %s of %s hands out consecutive numbers, and taints %,d requests."
                        .formatted(
                                field.path("field"),
                                field.path("service").asString(),
                                field.path("tainted_requests").asLong()));
        options.getOut().println("If the outside world has those numbers, plan again with --pin SERVICE/FIELD.");
    }

    /** The count reads all query records, so a new plan does not wait long for it. */
    private void printExposed(boolean waits) throws InterruptedException {
        Instant deadline = Instant.now().plus(EXPOSED_TIMEOUT);
        JsonNode exposed = waits
                ? admin.awaitSummarySection(id, "exposed")
                : admin.pollUntil(
                                AdminClient.getRepairPath(id) + "/summary",
                                summary -> summary.hasNonNull("exposed")
                                        || Instant.now().isAfter(deadline))
                        .path("exposed");
        String count = exposed.isObject()
                ? "%s%,d"
                        .formatted(
                                exposed.path("incomplete").asBoolean() ? "at least " : "",
                                exposed.path("total").asLong())
                : "still being counted; see " + options.formatCommand("repair preview", id);
        options.getOut().printf("%nQueries that were served a corrupted value: %s%n", count);
        printGaps("exposed queries may be missing", exposed);
    }

    private String readAsOf() throws InterruptedException {
        return admin.get(AdminClient.getRepairPath(id) + "/summary")
                .path("as_of")
                .asString();
    }

    private void printGaps(String consequence, JsonNode section) {
        if (section.path("incomplete").asBoolean(false)) {
            String reasons = section.path("incomplete_reasons")
                    .valueStream()
                    .map(JsonNode::asString)
                    .collect(Collectors.joining("; "));
            TerminalText.printLine(options.getOut(), 0, "Warning: " + consequence + ": " + reasons);
        }
    }

    private void printSample(String title, String list, int maxRows, String... columns) throws InterruptedException {
        JsonNode page = admin.get(AdminClient.getRepairPath(id) + "/" + list + "?limit=" + maxRows);
        JsonNode rows = page.path("items");
        long total = page.path("total").asLong();
        String rest = " (%d of %,d; all: %s)"
                .formatted(rows.size(), total, options.formatCommand("repair export", id + " " + list));
        String heading = title + (page.path("incomplete").asBoolean() ? " (incomplete)" : "");
        printTable(rows.size() < total ? heading + rest : heading, rows, columns);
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
