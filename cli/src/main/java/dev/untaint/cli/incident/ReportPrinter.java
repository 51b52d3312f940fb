package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Prints the summary of a repair for a terminal, section by section as the server computes them. */
final class ReportPrinter {

    private static final Duration EXPOSED_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_VIOLATION_ROWS = 1_000;

    private final ConnectionOptions options;
    private final AdminClient admin;
    private final String id;
    private final ReportTables tables;

    ReportPrinter(ConnectionOptions options, AdminClient admin, String id) {
        this.options = options;
        this.admin = admin;
        this.id = id;
        tables = new ReportTables(options, admin, id);
    }

    /**
     * Returns the options of {@code apply} that state what the report covers. With {@code refresh}, it is computed
     * again. It fails if someone else refreshes the report meanwhile, since those would not fit the printed rows.
     */
    String printReport(boolean committed, boolean refresh) throws InterruptedException {
        if (refresh) {
            admin.refreshSummary(id);
        }
        String asOf = readAsOf();
        awaitPreview();
        RepairStatus status = admin.getRepair(id);
        var honestWork =
                new HonestWorkPrinter(options, tables, status, admin.awaitSummarySection(id, "honest_requests"));
        honestWork.printTotals();
        JsonNode changes = admin.awaitSummarySection(id, "changes");
        tables.printGaps(
                "broken rules may be missing" + (committed ? "" : ", and effects and values may not be evaluated"),
                changes);
        tables.printTable("Changed fields by service", changes.path("services"), "service", "fields");
        long addedCount = changes.path("services")
                .valueStream()
                .mapToLong(service -> service.path("added_fields").asLong())
                .sum();
        if (addedCount > 0) {
            options.getOut()
                    .printf("%,d of them were absent. Check that none had been deleted on purpose.%n", addedCount);
        }
        tables.printSample(
                "Changes", "changes", ReportTables.MAX_SAMPLE_ROWS, "service", "key", "field", "before", "after");
        tables.printTable(
                "Fields that tainted the most requests",
                changes.path("top_fields"),
                "service",
                "key",
                "field",
                "tainted_requests");
        tables.printTable(
                "Effects of the tainted requests", changes.path("effects"), "service", "type", "status", "count");
        if (!changes.path("held_effects").isEmpty()) {
            tables.printTable(
                    committed
                            ? "Effects held at the commit; the worklist has those that are still held"
                            : "Held effects, and the attempted ones that a release might repeat",
                    changes.path("held_effects"),
                    "service",
                    "type",
                    "held",
                    "attempted");
        }
        tables.printSample(
                "Keys that break a rule of their service", "violations", MAX_VIOLATION_ROWS, "service", "key", "rule");
        JsonNode requests = admin.awaitSummarySection(id, "requests");
        tables.printTable(
                (status.isReplay() ? "Removed" : "Tainted") + " requests by handler",
                requests.path("handlers"),
                "service",
                "handler",
                "requests",
                "marked_requests",
                "writes");
        tables.printGaps("the handlers and writes of some requests are missing", requests);
        honestWork.printDetails();
        printLostReplies();
        printExposed(committed || refresh);
        printConfirmations();
        options.getOut().flush();
        if (!committed && !readAsOf().equals(asOf)) {
            throw new IllegalArgumentException(
                    "the preview of repair " + id + " was computed again while it was printed; review it again: "
                            + options.formatCommand("repair preview", id));
        }
        String reviewed = "--reviewed " + requests.path("total").asLong();
        return status.isReplay()
                ? reviewed + " --reviewed-reruns "
                        + honestWork.honest().path("kept").asLong()
                : reviewed;
    }

    /** Names what the first section waits for, such as a shard that is down and has calls to run again. */
    private void awaitPreview() throws InterruptedException {
        List<String> printedWaits = List.of();
        while (true) {
            JsonNode summary = admin.get(AdminClient.getRepairPath(id) + "/summary");
            if (summary.hasNonNull("honest_requests") || summary.hasNonNull("error")) {
                return;
            }
            List<String> waits = admin.getRepair(id).getBlockedOn();
            if (!waits.isEmpty() && !waits.equals(printedWaits)) {
                TerminalText.printLine(options.getErr(), 0, "The report waits for " + String.join(", ", waits));
                options.getErr().flush();
            }
            printedWaits = waits;
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Unlike the status, the summary of a plan knows what becomes of the effects. */
    private void printConfirmations() throws InterruptedException {
        for (JsonNode required :
                admin.get(AdminClient.getRepairPath(id) + "/summary").path("required_confirmations")) {
            TerminalText.printLine(
                    options.getOut(),
                    0,
                    "The apply needs --%s: %s"
                            .formatted(
                                    required.path("name").asString().replace('_', '-'),
                                    required.path("description").asString()));
        }
    }

    private void printLostReplies() throws InterruptedException {
        JsonNode lostReplies = admin.awaitSummarySection(id, "lost_replies");
        if (lostReplies.path("total").asLong() > 0) {
            tables.printSample(
                    "Kept requests that got no reply from a corrupted service; the attack may have caused that outage",
                    "lost-replies",
                    ReportTables.MAX_SAMPLE_ROWS,
                    "request_id",
                    "principal",
                    "service",
                    "key",
                    "handler",
                    "key_corrected");
        }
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
        tables.printGaps("exposed queries may be missing", exposed);
    }

    private String readAsOf() throws InterruptedException {
        return admin.get(AdminClient.getRepairPath(id) + "/summary")
                .path("as_of")
                .asString();
    }
}
