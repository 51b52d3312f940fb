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
import java.util.Base64;
import java.util.Map;
import java.util.Random;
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
            transferCheckpoint(cluster, services, admin);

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
        for (int index = 1; index <= 18; index++) {
            byte[] incompressible = new byte[750_000];
            new Random(index).nextBytes(incompressible);
            String script = Scripts.formatSet(Base64.getEncoder().encodeToString(incompressible));
            // The stream of s2 stays in group 0.
            services.callWithJson("owner", "s2", "bulk", "command", script).requireSuccess();
            if (index % 3 == 0) {
                admin.post("/v1/checkpoints", Map.of());
            }
        }
    }

    /** Only the leader has purged its log, so a change of leader can make the transfer unnecessary. */
    private static void transferCheckpoint(LocalCluster cluster, ServiceClient services, AdminClient admin)
            throws InterruptedException, IOException {
        for (int attempt = 0; attempt < 3; attempt++) {
            purgeReplicatedLog(services, admin);
            boolean firstLeads = Scripts.getLeaderName(admin, cluster.getClusterFile(), "s0-0")
                    .equals("log-0-0");
            NodeConfig follower = cluster.getClusterFile().getNode(firstLeads ? "log-0-2" : "log-0-0");
            cluster.kill(follower.name());
            Files.move(follower.dataDirectory(), follower.dataDirectory().resolveSibling("replaced-" + attempt));
            cluster.up();
            if (Files.readString(cluster.getDirectory().getLogFile(follower.name()))
                    .contains("installed the checkpoint")) {
                return;
            }
        }
        throw new AssertionError("no follower with an empty disk has installed a checkpoint");
    }
}
