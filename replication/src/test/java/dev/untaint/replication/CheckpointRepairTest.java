package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Corrupt files are repaired on any number of replicas, and no replica discards its log or its other files. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class CheckpointRepairTest {
    private final List<Path> quarantines = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    private TestGroup group;

    /** Gives all replicas the same three files. */
    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory, ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES);
        for (TestReplica replica : group.getReplicas()) {
            writeCheckpoints(group.getReplicas());
            replica.setFactoryListener(() -> {
                if (Files.exists(replica.getDirectory().resolve(Quarantine.DIRECTORY_NAME))) {
                    quarantines.add(replica.getDirectory());
                }
            });
        }
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
        assertThat(quarantines).isEmpty();
    }

    @Test
    void pageIsRepairedWhileTheReplicaRuns() throws IOException {
        TestReplica leader = group.awaitLeader();
        Path file = leader.findFiles("work/ids-.*").getFirst();
        byte[] content = Files.readAllBytes(file);
        TestReplica.flipBit(file, 3);
        assertThat(leader.getLog().repairRange(file, 0, 8)).isTrue();
        assertThat(file).hasBinaryContent(content);
        assertThat(leader.getFactoryCallCount()).isOne();
    }

    @Test
    void fileThatIsCorruptBeforeItsFirstCheckpointIsWrittenAgain() throws IOException {
        group.assertConverges();
        for (TestReplica replica : group.getReplicas()) {
            replica.getMachine().corruptNextFile();

            assertThat(replica.getLog().createCheckpoint())
                    .failsWithin(TestGroup.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("a new file is corrupt");
        }

        group.stopAll();
        group.startAll();
        group.assertConverges();
    }

    @Test
    void allReplicasRepairDifferentFilesAndTheSameOne() throws IOException {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            TestReplica.flipBit(listStateFiles(replica).get(replica.getIndex()), 3);
            TestReplica.flipBit(listStateFiles(replica).getFirst(), 5);
            TestReplica.flipBit(replica.findFiles("checkpoints/.*/manifest").getFirst(), 9);
        }
        group.startAll();
        group.assertConverges();
    }

    @Test
    void allReplicasCopyDifferentLostFilesFromEachOther() throws IOException {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            loseFile(replica, listStateFiles(replica).get(replica.getIndex()));
        }
        group.startAll();
        group.assertConverges();
    }

    @Test
    void replicaThatStartsFirstCopiesItsLostFileOnceThePeersRun() throws IOException {
        group.stopAll();
        TestReplica first = group.getReplicas().getFirst();
        loseFile(first, listStateFiles(first).getFirst());
        group.start(first);
        TestGroup.waitUntil("the failed repair", () -> first.getLog().getError().contains("to rebuild this one"));

        group.startAll();

        group.assertConverges();
    }

    @Test
    void twoReplicasReplaceLostFilesThatNoPeerHas() throws IOException {
        List<TestReplica> followers = group.getOthers(group.awaitLeader());
        followers.forEach(replica -> writeCheckpoints(List.of(replica)));
        group.assertConverges();
        for (TestReplica replica : followers) {
            replica.stop();
            loseFile(replica, listStateFiles(replica).getLast());
        }
        group.startAll();
        group.assertConverges();
    }

    @Test
    void corruptFileThatIsNewerThanTheCheckpointCostsOnlyARestart() {
        for (TestReplica replica : group.getReplicas()) {
            replica.getLog()
                    .reportCorruption(
                            "checksum mismatch in " + replica.getDirectory().resolve("work/new"));
        }
        TestGroup.waitUntil(
                "the restarts",
                () -> group.getReplicas().stream().allMatch(replica -> replica.getFactoryCallCount() > 1));
        group.assertConverges();
    }

    private void writeCheckpoints(List<TestReplica> replicas) {
        group.assertConverges();
        replicas.forEach(replica -> replica.getLog().createCheckpoint().join());
    }

    private static List<Path> listStateFiles(TestReplica replica) throws IOException {
        return replica.findFiles("checkpoints/.*/ids-.*");
    }

    private static void loseFile(TestReplica replica, Path file) throws IOException {
        Files.delete(file);
        FileUtils.deleteFully(replica.getDirectory().resolve("parity-1"));
    }
}
