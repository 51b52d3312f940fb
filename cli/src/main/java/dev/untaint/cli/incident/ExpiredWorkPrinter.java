package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Prints the pending work of expired requests that a repair stops, or on which it cannot decide. */
final class ExpiredWorkPrinter {
    private static final int MAX_PRINTED_ROWS = 20;

    private ExpiredWorkPrinter() {}

    /** {@code rows} has the first few of each decision. */
    private record Work(Map<String, Long> countsByDecision, List<JsonNode> rows) {
        long getCount(String decision) {
            return countsByDecision.getOrDefault(decision, 0L);
        }
    }

    static void printWork(ConnectionOptions options, AdminClient admin, RepairStatus repair)
            throws InterruptedException {
        if (options.json) {
            return;
        }
        Work work = fetchWork(options, admin, repair);
        if (work.rows.isEmpty()) {
            return;
        }
        options.printNote("Of the waiting child requests and pending effects of commands that are past the retention,"
                + " the %s %,d, and keeps %,d on which it cannot decide. To list all: %s"
                        .formatted(
                                repair.isDone() ? "repair has stopped" : "plan stops",
                                work.getCount("stop"),
                                work.getCount("undecided"),
                                formatExport(options, repair)));
        options.printRows(work.rows, "decision", "kind", "request_id", "service", "key", "name", "due_at", "shard");
    }

    /** Warns, and returns true, if {@code target} has stopped work that its revert does not restore. */
    static boolean printUnrestoredWork(ConnectionOptions options, AdminClient admin, RepairStatus target)
            throws InterruptedException {
        long stoppedCount = fetchWork(options, admin, target).getCount("stop");
        if (stoppedCount > 0) {
            options.printNote("Child requests and effects of expired commands that a revert does not restore:"
                    + " %,d. To list them: %s".formatted(stoppedCount, formatExport(options, target)));
        }
        return stoppedCount > 0;
    }

    private static Work fetchWork(ConnectionOptions options, AdminClient admin, RepairStatus repair)
            throws InterruptedException {
        var work = new Work(new TreeMap<>(), new ArrayList<>());
        if (repair.isCancelled() || !repair.json().path("starts_at_retention").asBoolean(false)) {
            return work;
        }
        String path = AdminClient.getRepairPath(repair.getId()) + "/expired-work";
        Optional<String> reasons;
        try {
            reasons = ListExport.readLines(admin, path, line -> {
                JsonNode row = AdminClient.parseLine(line);
                if (work.countsByDecision.merge(row.path("decision").asString(), 1L, Long::sum) <= MAX_PRINTED_ROWS) {
                    work.rows.add(row);
                }
            });
        } catch (ApiException error) {
            reasons = Optional.of(String.valueOf(error.getMessage()));
        }
        reasons.ifPresent(text -> options.printNote("warning: the list " + path + " is incomplete: " + text));
        return work;
    }

    private static String formatExport(ConnectionOptions options, RepairStatus repair) {
        return options.formatCommand("repair export", repair.getId() + " expired-work");
    }
}
