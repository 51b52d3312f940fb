package dev.untaint.testkit.security;

import static dev.untaint.testkit.security.Scripts.getValue;
import static dev.untaint.testkit.security.Scripts.setValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The guards refuse nothing that a healthy cluster sends: every kind of connection is used over TLS. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class TlsClusterTest {
    private static final int KEY_COUNT = 16;

    /** Adds on {@code s0}, which is split later, and calls it and sends to it from {@code s1}. */
    private static final String SCRIPT = """
            {"ops": [{"op": "call", "service": "s0", "key": "%1$s",
                      "ops": [{"op": "set", "field": "f", "value": "forged"}]},
                     {"op": "send", "service": "s0", "key": "%1$s", "ops": [{"op": "add", "field": "n", "delta": 1}]}]}
            """;

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws InterruptedException {
        LocalCluster.open(directory).down();
    }

    @Test
    void growsReplacesAReplicaAndRepairs() throws Exception {
        LocalCluster cluster = LocalCluster.create(
                directory,
                Scripts.createSpec(1).basePort(Ports.findFreeRange(40)).build());
        cluster.up();
        try (var services = new ServiceClient(cluster.getClusterFile());
                var admin = new AdminClient(cluster.getClusterFile());
                var growth = new ClusterGrowth(cluster.getDirectory(), null, _ -> {})) {
            for (int index = 0; index < KEY_COUNT; index++) {
                setValue(services, "owner", "k" + index, "original");
            }
            growth.addGroup();
            growth.addShard("s0", 1, null);
            growth.moveStream("s1-0", 1);
            for (int index = 0; index < KEY_COUNT; index++) {
                services.callWithJson("attacker", "s1", "k", "command", SCRIPT.formatted("k" + index))
                        .requireSuccess();
                assertThat(getValue(services, "k" + index)).isEqualTo("forged");
            }
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> admin.getClusterStatus().path("pending_sends").asLong() == 0);
            purgeReplicatedLog(services, admin);
            replaceDisk(cluster, "log-0-0");
            assertThat(cluster.getDirectory().getLogFile("log-0-0")).content().contains("installed the checkpoint");

            String repairId = admin.createRepair(Selector.ofPrincipal("attacker"), false);
            admin.awaitRepair(repairId, RepairStatus::isPlanned);
            assertThat(admin.getList(AdminClient.getRepairPath(repairId) + "/changes"))
                    .hasSize(2 * KEY_COUNT);
            admin.applyRepair(repairId);
            assertThat(admin.awaitRepair(repairId, RepairStatus::isDone).isDone())
                    .isTrue();

            for (int index = 0; index < KEY_COUNT; index++) {
                assertThat(getValue(services, "k" + index)).isEqualTo("original");
            }
        }
        for (NodeConfig node : cluster.getDirectory().readClusterFile().nodes()) {
            assertThat(cluster.getDirectory().getLogFile(node.name())).content().doesNotContain("Refused a ");
        }
    }

    /** A log keeps its current segment of 8 MiB, and what follows the checkpoint before the last. */
    private static void purgeReplicatedLog(ServiceClient services, AdminClient admin) throws InterruptedException {
        for (int index = 1; index <= 12; index++) {
            setValue(services, "owner", "bulk", "v".repeat(1_000_000));
            if (index % 3 == 0) {
                admin.post("/v1/checkpoints", Map.of());
            }
        }
    }

    /** The node is ready again only after it has copied the state of its peers. */
    private static void replaceDisk(LocalCluster cluster, String nodeName) throws InterruptedException, IOException {
        cluster.kill(nodeName);
        Path data = cluster.getClusterFile().getNode(nodeName).dataDirectory();
        Files.move(data, data.resolveSibling("replaced"));
        cluster.up();
    }
}
