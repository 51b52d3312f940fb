package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Prints the pending work of expired requests that a plan stops, or on which it cannot decide. */
final class ExpiredWorkPrinter {
    private static final int MAX_PRINTED_ROWS = 20;

    private ExpiredWorkPrinter() {}

    static void printWork(ConnectionOptions options, AdminClient admin, RepairStatus plan) throws InterruptedException {
        if (options.json || !plan.json().path("starts_at_retention").asBoolean(false)) {
            return;
        }
        String path = AdminClient.getRepairPath(plan.getId()) + "/expired-work";
        Map<String, Long> countsByDecision = new TreeMap<>();
        List<JsonNode> rows = new ArrayList<>();
        admin.forEachLine(path, row -> {
            if (countsByDecision.merge(row.path("decision").asString(), 1L, Long::sum) <= MAX_PRINTED_ROWS) {
                rows.add(row);
            }
        });
        if (rows.isEmpty()) {
            return;
        }
        options.printNote("Of the waiting child requests and pending effects of commands that are past the retention,"
                + " the plan stops %,d, and keeps %,d on which it cannot decide. GET %s lists all."
                        .formatted(
                                countsByDecision.getOrDefault("stop", 0L),
                                countsByDecision.getOrDefault("undecided", 0L),
                                path));
        options.printRows(rows, "decision", "kind", "request_id", "service", "key", "name", "due_at", "shard");
    }
}
