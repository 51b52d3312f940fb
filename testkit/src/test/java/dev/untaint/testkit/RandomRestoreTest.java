package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.backup.BackupWriter;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.runtime.EmbeddedShard;
import dev.untaint.transport.WallClockOverride;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the backup of a random run, and compares it with the original, also after further repairs of both. The run
 * has expired history, a joined process, replays and a containment.
 */
@Timeout(300)
class RandomRestoreTest {
    private static final int KEY_COUNT = 6;
    private static final int COMMAND_COUNT = 25;
    private static final List<String> LIST_NAMES = List.of("requests", "effects", "worklist");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void restoredClusterEqualsItsOriginal(long seed) throws Exception {
        Random random = new Random(seed);
        Path root = directory.resolve("original");
        try (var _ = WallClockOverride.setTime(Instant.now().minus(Duration.ofDays(40)));
                ScriptCluster expiring = ScriptCluster.start(root, 1 + (int) seed % 2)) {
            runCommands(expiring, random, "expired");
        }
        Backups backups = Backups.open(directory.resolve("backup"));
        try (ScriptCluster original = startCluster(ClusterDirectory.open(root));
                EmbeddedShard _ = StoredRequests.startJoinedProcess(original, directory.resolve("joined"));
                var writer = new BackupWriter(original.cluster().getClusterFile(), backups.repository())) {
            AdminClient admin = original.cluster().getAdminClient();
            ProcessCluster.waitUntil(
                    "the expiry",
                    () -> admin.getList("/v1/requests?principal=expired").isEmpty());
            // The steps after the first backup are restored from commands, and the others from a checkpoint.
            int checkpointIndex = random.nextInt(3);
            for (int index = 0; index < 3; index++) {
                if (index == checkpointIndex) {
                    writer.createBackup();
                }
                runCommands(original, random, "attacker-" + index);
                if (index == 1) {
                    applyRepair(original, RepairRequest.replay(Selector.ofPrincipal("attacker-0")));
                }
            }
            admin.post("/v1/containments", Map.of("principal", "attacker-1"));
            writer.createBackup();

            try (ScriptCluster restored = startCluster(backups.restoreFiles(null, directory.resolve("restored")))) {
                assertThat(restored.cluster()
                                .getAdminClient()
                                .get("/v1/containments")
                                .findValuesAsString("principal"))
                        .containsExactly("attacker-1");
                assertThat(describeCluster(restored)).isEqualTo(describeCluster(original));
                for (RepairRequest request : List.of(
                        RepairRequest.replay(Selector.ofPrincipal("attacker-1")),
                        RepairRequest.remove(Selector.ofPrincipal("attacker-2")),
                        RepairRequest.revert("1"))) {
                    applyRepair(original, request);
                    applyRepair(restored, request);
                    assertThat(describeCluster(restored))
                            .as("after %s", request)
                            .isEqualTo(describeCluster(original));
                }
            }
        }
    }

    /** Each command ends with its children and effects, so both clusters have executed the same ones. */
    private static void runCommands(ScriptCluster cluster, Random random, String attacker) throws InterruptedException {
        for (int index = 0; index < COMMAND_COUNT; index++) {
            Op read = random.nextBoolean() ? Op.get("rate") : Op.getAll();
            Op write = random.nextBoolean() ? Op.add("sales", 1) : Op.set("rate", random.nextInt(100));
            Op output = switch (random.nextInt(3)) {
                case 0 -> Op.call(selectKey(random), read, write);
                case 1 -> Op.send(selectKey(random), Op.add("sales", 1));
                default -> Op.emit("email", 0);
            };
            cluster.runCommand(index % 8 == 0 ? attacker : "user", selectKey(random), read, write, output);
        }
        cluster.cluster().awaitQuiescence();
    }

    private static String selectKey(Random random) {
        return "key-" + random.nextInt(KEY_COUNT);
    }

    private static void applyRepair(ScriptCluster cluster, RepairRequest request) throws InterruptedException {
        RepairStatus status = cluster.cluster().repair(request);
        assertThat(status.isDone()).as("%s", status).isTrue();
        cluster.cluster().getAdminClient().awaitSweep(status.getId());
    }

    private static Map<String, Object> describeCluster(ScriptCluster cluster) throws InterruptedException {
        Map<String, Object> description = new TreeMap<>();
        for (String service : List.of("s0", "s1")) {
            for (int index = 0; index < KEY_COUNT; index++) {
                description.put(service + "/key-" + index, cluster.getFields(service, "key-" + index));
            }
        }
        for (RepairStatus repair : cluster.cluster().getAdminClient().listRepairs()) {
            for (String name : LIST_NAMES) {
                description.put(
                        repair.getId() + "/" + name,
                        cluster.getList(repair, name).stream()
                                .map(row -> row.path("request_id") + " " + row.path("status"))
                                .sorted()
                                .toList());
            }
        }
        return description;
    }

    private static ScriptCluster startCluster(ClusterDirectory files) throws InterruptedException {
        return new ScriptCluster(Backups.startCluster(files, new ScriptApplication()));
    }
}
