package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shard with 128 MiB of heap, which exits on an {@link OutOfMemoryError}, restores 140 MB, and pairs as much. */
class LargeFeedTest {
    private static final int KEY_COUNT = 140;
    private static final String PADDING = "x".repeat(1_000_000);

    @Test
    @Timeout(240)
    void feedLargerThanTheHeapIsAppliedFromDisk(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(
                directory,
                ProcessCluster.createSpec()
                        .serviceJvmOptions(List.of("-Xmx128m"))
                        .logJvmOptions(List.of("-Xmx1g")))) {
            cluster.getNodes().up();
            for (int index = 0; index < KEY_COUNT; index++) {
                cluster.runCommand("user", "k" + index, Op.set("text", index + PADDING));
                cluster.runCommand("attacker", "k" + index, Op.set("text", ""));
            }
            Map<String, ProcessHandle> processes = cluster.getNodes().findProcesses();

            cluster.applyRepair("attacker");

            for (int index = 0; index < KEY_COUNT; index++) {
                String text = cluster.runCommand("user", "k" + index, Op.get("text"))
                        .body()
                        .at("/results/0")
                        .asString();
                assertThat(text).hasSize((index + PADDING).length()).startsWith(index + "x");
            }
            assertThat(cluster.getNodes().findProcesses()).isEqualTo(processes);
            Path feedDirectory = cluster.getDataDirectory("s0-0").resolve("feed");
            ProcessCluster.waitUntil("the feed is deleted", () -> {
                try (Stream<Path> files = Files.list(feedDirectory)) {
                    return files.findAny().isEmpty();
                }
            });
        }
    }

    @Test
    @Timeout(240)
    void effectsOfOneKeyLargerThanTheHeapArePairedFromDisk(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(
                directory,
                ProcessCluster.createSpec()
                        .serviceJvmOptions(List.of("-Xmx128m"))
                        .logJvmOptions(List.of("-Xmx1g")))) {
            cluster.getNodes().up();
            cluster.runCommand("attacker", "mailer", Op.set("rate", 99));
            var emit = new Op(Map.of(
                    "op",
                    "emit",
                    "type",
                    "email",
                    "payload",
                    PADDING.substring(PADDING.length() / 2),
                    "delay_ms",
                    3_600_000));
            for (int index = 0; index < KEY_COUNT; index++) {
                cluster.runCommand("user", "mailer", Op.get("rate"), emit);
            }
            Map<String, ProcessHandle> processes = cluster.getNodes().findProcesses();

            String id = cluster.admin.createRepair(RepairRequest.replay(Selector.ofPrincipal("attacker")), true);
            ProcessCluster.waitUntil("the end of the repair", () -> {
                assertThat(cluster.getNodes().findProcesses()).isEqualTo(processes);
                return cluster.admin
                        .get(AdminClient.getRepairPath(id))
                        .path("state")
                        .asString()
                        .equals("done");
            });

            assertThat(cluster.readFields("s0", "mailer")).isEmpty();
            assertThat(cluster.admin.getList(AdminClient.getRepairPath(id) + "/effects"))
                    .map(row -> row.path("status").asString())
                    .hasSize(KEY_COUNT)
                    .containsOnly("unchanged");
        }
    }
}
