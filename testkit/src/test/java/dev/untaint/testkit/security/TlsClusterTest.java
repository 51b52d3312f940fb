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
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The guards refuse nothing that a healthy cluster sends: every kind of connection is used over TLS. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class TlsClusterTest {
    private static final int KEY_COUNT = 16;
    private static final int MIN_BULK_WRITE_COUNT = 9;
    private static final int MAX_BULK_WRITE_COUNT = 60;

    /** A replica that restarts, as after a checkpoint transfer, briefly adds a suffix to each segment's name. */
    private static final Pattern FIRST_SEGMENT_NAME = Pattern.compile("log_(inprogress_)?0([-.].*)?");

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

    /** Only a leader purges its log on request. After two have, any leader must send the third a checkpoint. */
    private static void transferCheckpoint(LocalCluster cluster, ServiceClient services, AdminClient admin)
            throws InterruptedException, IOException {
        List<NodeConfig> unpurged = new ArrayList<>(Stream.of("log-0-0", "log-0-1", "log-0-2")
                .map(cluster.getClusterFile()::getNode)
                .toList());
        cluster.stop(purgeOneLog(services, admin, unpurged).name());
        purgeOneLog(services, admin, unpurged);
        cluster.up();

        NodeConfig replaced = unpurged.getFirst();
        cluster.kill(replaced.name());
        Files.move(replaced.dataDirectory(), replaced.dataDirectory().resolveSibling("replaced"));
        cluster.up();

        assertThat(cluster.getDirectory().getLogFile(replaced.name()))
                .content()
                .contains("log-0: installed the checkpoint");
    }

    /**
     * Removes and returns the first of {@code unpurged} that purges its first entry. A log keeps its current segment of
     * 8 MiB, and what follows the checkpoint before the last.
     */
    private static NodeConfig purgeOneLog(ServiceClient services, AdminClient admin, List<NodeConfig> unpurged)
            throws InterruptedException, IOException {
        for (int index = 1; index <= MAX_BULK_WRITE_COUNT; index++) {
            byte[] incompressible = new byte[750_000];
            new Random(index).nextBytes(incompressible);
            String script = Scripts.formatSet(Base64.getEncoder().encodeToString(incompressible));
            // The stream of s2 stays in group 0.
            services.callWithJson("owner", "s2", "bulk", "command", script).requireSuccess();
            if (index % 3 == 0) {
                admin.post("/v1/checkpoints", Map.of());
            }
            for (NodeConfig node : unpurged) {
                if (index >= MIN_BULK_WRITE_COUNT && !hasFirstEntry(node)) {
                    unpurged.remove(node);
                    return node;
                }
            }
        }
        throw new AssertionError("no log was purged after " + MAX_BULK_WRITE_COUNT + " writes");
    }

    private static boolean hasFirstEntry(NodeConfig node) throws IOException {
        Path groupDirectory;
        try (Stream<Path> groups = Files.list(node.dataDirectory().resolve("log-0/log"))) {
            groupDirectory = groups.findFirst().orElseThrow();
        }
        // The open segment is checked first, because it is renamed when it is closed.
        if (Files.exists(groupDirectory.resolve("current/log_inprogress_0"))) {
            return true;
        }
        try (Stream<Path> segments = Files.list(groupDirectory.resolve("current"))) {
            return segments.map(segment -> segment.getFileName().toString())
                    .anyMatch(FIRST_SEGMENT_NAME.asMatchPredicate());
        }
    }
}
