package dev.untaint.cli.cluster;

import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import java.io.PrintWriter;
import tools.jackson.databind.JsonNode;

/** Prints the response of {@code GET /v1/health}. It prints nothing for a healthy cluster without zones. */
final class HealthPrinter {
    private HealthPrinter() {}

    static void printHealth(JsonNode health, PrintWriter out) {
        if (!health.path("zones").isEmpty()) {
            Table zones = new Table("ZONE", "READY LOG NODES", "LIVE PROCESSES");
            for (JsonNode zone : health.path("zones")) {
                zones.addRow(
                        zone.path("name").asString(),
                        zone.path("ready_log_nodes").asLong() + " of "
                                + zone.path("log_nodes").asLong(),
                        zone.path("live_processes").asLong() + " of "
                                + zone.path("processes").asLong());
            }
            out.println();
            zones.print(out);
        }
        if (!health.path("failures").isEmpty()) {
            Table failures = new Table("FAILURE", "NODE", "DETAILS");
            for (JsonNode failure : health.path("failures")) {
                failures.addRow(
                        failure.path("kind").asString(), failure.path("node").asString(), describeFailure(failure));
            }
            out.println();
            failures.print(out);
        }
        for (JsonNode error : health.path("unavailable_logs")) {
            out.println(TerminalText.escape("Unavailable: " + error.asString()));
        }
    }

    private static String describeFailure(JsonNode failure) {
        if (failure.hasNonNull("peer")) {
            return "unreachable from " + failure.path("peer").asString();
        }
        return failure.hasNonNull("delay_millis") ? failure.path("delay_millis").asLong() + " ms" : "-";
    }
}
