package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.backup.Backup;
import dev.untaint.backup.BackupVerifier;
import dev.untaint.backup.BackupWriter;
import dev.untaint.backup.ClusterRestorer;
import dev.untaint.backup.format.Repository;
import dev.untaint.backup.store.BackupStore;
import dev.untaint.client.ApiException;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterGrowth;
import dev.untaint.launcher.Ports;
import dev.untaint.oracle.Value;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Takes backups of real processes without a pause, during a crash, a move and a repair, and has the oracle verify the
 * restored clusters. {@code -Duntaint.backupRestores=N} restores N further backups.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class BackupFaultsTest {
    private static final int FURTHER_RESTORE_COUNT = Integer.getInteger("untaint.backupRestores", 0);

    /** One backup, and the bounds of the sequence number in it. */
    private record Taken(Instant time, long acknowledgedSequence, long sentSequence) {}

    @TempDir
    Path directory;

    private final List<Taken> backups = new CopyOnWriteArrayList<>();
    private final AtomicLong acknowledgedSequence = new AtomicLong();
    private volatile boolean stopped;

    @Test
    void restoresBackupsFromDuringACrashAMoveAndARepair() throws Exception {
        try (Repository repository =
                new Repository(BackupStore.open(directory.resolve("backup").toString()))) {
            Taken duringRepair;
            try (ProcessCluster original = new ProcessCluster(
                            directory.resolve("original"),
                            ProcessCluster.createRestartSpec().logGroupCount(2));
                    ExecutorService executor = Executors.newCachedThreadPool()) {
                original.getNodes().up();
                for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
                    String key = CounterLoad.getKey(index);
                    original.runCommand("first-attacker", key, Op.set("first", 1), Op.call(key, Op.set("first", 1)));
                    original.runCommand("second-attacker", key, Op.set("second", 1), Op.call(key, Op.set("second", 1)));
                }
                Future<?> sequence = executor.submit(() -> writeSequence(original));
                Future<?> writer = executor.submit(() -> writeBackups(original, repository));
                try (CounterLoad _ = new CounterLoad(original.getNodes().getClusterFile())) {
                    duringRepair = injectFaults(original, writer);
                } finally {
                    stopped = true;
                }
                sequence.get();
                writer.get();
            }
            assertThat(BackupVerifier.verifyAll(repository).backupCount()).isGreaterThanOrEqualTo(backups.size());
            verifyRestore(repository, duringRepair);
            for (int restore = 0; restore < FURTHER_RESTORE_COUNT; restore++) {
                verifyRestore(repository, backups.get(restore * backups.size() / FURTHER_RESTORE_COUNT));
            }
        }
    }

    /** Returns the first backup that is completed after the repair's creation. */
    private Taken injectFaults(ProcessCluster cluster, Future<?> writer) throws Exception {
        awaitBackup(writer);
        // The leader of group 1, and the follower from which group 0 and the metadata group are read.
        cluster.getNodes().kill("log-1-1");
        cluster.killAndWipeNode("log-0-2");
        awaitBackup(writer);
        cluster.getNodes().up();
        try (ClusterGrowth growth = new ClusterGrowth(cluster.getNodes().getDirectory(), null, _ -> {})) {
            growth.addShard("s0", 1, null);
        }
        String id = cluster.admin.createRepair(Selector.ofPrincipal("first-attacker"), true);
        Taken duringRepair = awaitBackup(writer);
        cluster.awaitRepair(id, "first-attacker");
        awaitBackup(writer);
        return duringRepair;
    }

    private Taken awaitBackup(Future<?> writer) throws Exception {
        int count = backups.size();
        ProcessCluster.waitUntil("a further backup", () -> backups.size() > count || writer.isDone());
        if (writer.isDone()) {
            writer.get();
        }
        return backups.get(count);
    }

    /** Sets a number on s0 and then on s1. Only this client orders the two, which start in different groups. */
    private boolean writeSequence(ProcessCluster cluster) throws InterruptedException {
        while (!stopped) {
            var body = Map.of("ops", Op.toJson(Op.set("sequence", acknowledgedSequence.get() + 1)));
            for (String service : List.of("s0", "s1")) {
                while (!trySet(cluster, service, body)) {
                    Thread.sleep(20);
                }
            }
            acknowledgedSequence.incrementAndGet();
        }
        return true;
    }

    private static boolean trySet(ProcessCluster cluster, String service, Object body) throws InterruptedException {
        try {
            cluster.services.call("user", service, "sequence", "command", body).requireSuccess();
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    private boolean writeBackups(ProcessCluster cluster, Repository repository) throws Exception {
        try (BackupWriter writer = new BackupWriter(cluster.getNodes().getClusterFile(), repository)) {
            while (!stopped) {
                long acknowledged = acknowledgedSequence.get();
                backups.add(new Taken(writer.createBackup(), acknowledged, acknowledgedSequence.get() + 1));
            }
        }
        return true;
    }

    private void verifyRestore(Repository repository, Taken taken) throws Exception {
        Path restoredDirectory = Files.createTempDirectory(directory, "restored");
        ClusterRestorer.restoreCluster(
                new Backup(repository, repository.getManifestName(taken.time)),
                restoredDirectory,
                Ports.findFreeRange(ProcessCluster.PORT_COUNT));
        try (ProcessCluster restored = new ProcessCluster(restoredDirectory)) {
            restored.getNodes().up();
            for (JsonNode repair : restored.admin.getList("/v1/repairs")) {
                restored.awaitRepair(repair.path("id").asString(), "first-attacker");
            }
            restored.applyRepair("second-attacker");

            restored.verifyHistory();
            long first = readNumber(restored, "s0", "sequence", "sequence");
            long second = readNumber(restored, "s1", "sequence", "sequence");
            assertThat(second).isBetween(taken.acknowledgedSequence, taken.sentSequence);
            assertThat(first).isBetween(second, second + 1);
            for (int index = 0; index < CounterLoad.KEY_COUNT; index++) {
                String key = CounterLoad.getKey(index);
                assertThat(readNumber(restored, "s1", key, "called"))
                        .isBetween(readNumber(restored, "s1", key, "sent"), readNumber(restored, "s0", key, "count"));
                assertThat(readNumber(restored, "s0", key, "first"))
                        .isEqualTo(readNumber(restored, "s1", key, "first"));
                assertThat(restored.readFields("s1", key)).doesNotContainKey("second");
            }
        }
    }

    private static long readNumber(ProcessCluster cluster, String service, String key, String field)
            throws InterruptedException {
        return ((Value.Int) cluster.readFields(service, key).getOrDefault(field, Value.of(0))).number();
    }
}
