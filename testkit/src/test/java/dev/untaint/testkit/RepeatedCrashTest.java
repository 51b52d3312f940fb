package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RepeatedCrashTest {
    private static final int MAX_REPAIR_ID = 100;

    @Test
    void repairThatHasEndedTwoNodesIsCancelledAndOneCrashIsNotEnough(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(directory, ProcessCluster.createRestartSpec())) {
            List<LogNodeConfig> nodes = cluster.getNodes().getClusterFile().getLogNodes();
            writeCrashes(nodes.get(1), 1);
            writeCrashes(nodes.get(2), 2);
            cluster.getNodes().up();
            cluster.runCommand("mallory", "k", Op.set("rate", 99));

            // The leader learns of the crashes a moment after the start.
            String reason = "";
            for (int id = 1; reason.isEmpty() && id < MAX_REPAIR_ID; id++) {
                String planId = cluster.admin.createRepair(Selector.ofPrincipal("mallory"), false);
                JsonNode status = cluster.admin.pollUntil(
                        AdminClient.getRepairPath(planId),
                        json -> List.of("planned", "cancelled")
                                .contains(json.path("state").asString()));
                reason = status.path("reason").stringValue("");
                assertThat(reason.isEmpty() || id % 2 == 1).as("%s", status).isTrue();
            }

            assertThat(reason).contains("run out of heap 2 times");
            cluster.applyRepair("mallory");
            assertThat(cluster.readFields("s0", "k")).isEmpty();
        }
    }

    /** Records a crash with a huge heap for repair 1, and for every {@code step}-th repair after it. */
    private static void writeCrashes(LogNodeConfig node, int step) throws IOException {
        Files.write(
                node.dataDirectory().resolve("crashed-work"),
                IntStream.iterate(1, id -> id < MAX_REPAIR_ID, id -> id + step)
                        .mapToObj(id -> (1L << 50) + " repair " + id)
                        .toList());
    }
}
