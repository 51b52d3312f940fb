package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.model.lineage.LossAcceptance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks of another history, and two lost disks at once. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class LineageTest {
    private static final LossAcceptance ACCEPTANCE = new LossAcceptance(1, "root", "test");

    @TempDir
    private Path directory;

    private TestGroup group;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES);
        group.commitCommands(12);
        group.assertConverges();
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfALongerEarlierHistoryIsSetAside(boolean hasSameOrigin) throws IOException {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.backUpDisk();
            if (!hasSameOrigin) {
                replica.wipeDisk();
            }
        }
        group.formatAndStartAll();
        for (int count = 0; count < 20; count++) {
            commitUnrecordedCommand();
        }
        group.stopAll();
        TestReplica victim = group.getReplicas().get(TestGroup.PREFERRED_LEADER);
        Path otherDisk = Files.move(victim.getDirectory(), directory.resolve("other"));
        for (TestReplica replica : group.getReplicas()) {
            replica.rollBackDisk();
        }
        group.startAll();
        group.assertConverges();

        victim.stop();
        FileUtils.deleteFully(victim.getDirectory());
        Files.move(otherDisk, victim.getDirectory());
        group.start(victim);

        group.assertConverges();
        assertThat(victim.findFiles("set-aside/.*/log_inprogress_.*")).hasSize(1);
    }

    @Test
    void disksThatReturnOneByOneReplaceAHistoryThatWasNeverUsed() throws IOException {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.backUpDisk();
            replica.wipeDisk();
        }
        group.formatAndStartAll();
        group.awaitLeader();

        for (TestReplica replica : group.getReplicas()) {
            replica.stop();
            replica.rollBackDisk();
            group.start(replica);
            if (replica.getIndex() == 0) {
                TestGroup.waitUntil(
                        "the refusal", () -> replica.getLog().getError().contains("another history"));
            }
        }

        group.assertConverges();
    }

    @Test
    void suspendedHistoryThatWasUsedLaterSetsNoDiskAside() throws IOException {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            replica.backUpDisk();
            replica.wipeDisk();
        }
        group.formatAndStartAll();
        group.commitCommands(1);
        TestReplica restored = group.getReplicas().getFirst();
        restored.stop();
        group.commitCommands(1);
        group.getOthers(restored).forEach(replica -> replica.getMachine().suspend());

        restored.rollBackDisk();
        group.start(restored);

        TestGroup.waitUntil("the refusal", () -> restored.getLog().getError().contains("another history"));
        await().during(Duration.ofSeconds(1))
                .until(() -> Files.notExists(restored.getDirectory().resolve("set-aside")));
    }

    @Test
    void replicasAreCurrentOnlyAfterACommandOfARunningLeader() throws IOException {
        group.stopAll();
        group.startAll();
        TestReplica follower = group.getOthers(group.awaitLeader()).getFirst();
        TestGroup.waitUntil("the replay", () -> follower.getLog().isServing());
        assertThat(follower.getLog().hasBeenCurrent()).isFalse();
        group.commitCommands(1);

        follower.stop();
        group.start(follower);

        TestGroup.waitUntil("the leader's command", () -> follower.getLog().hasBeenCurrent());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoLostDisksStopTheGroupUntilTheLossIsAccepted(boolean areEmpty) throws IOException {
        TestReplica survivor = group.getReplicas().getFirst();
        group.stopAll();
        for (TestReplica replica : group.getOthers(survivor)) {
            replica.backUpDisk();
        }
        group.startAll();
        // The survivor learns what the others have committed one round later.
        for (int round = 0; round < 3; round++) {
            group.assertConverges();
        }
        for (TestReplica replica : group.getOthers(survivor)) {
            replica.stop();
            replica.rollBackDisk();
            if (areEmpty) {
                replica.wipeDisk();
            }
        }
        group.startAll();
        awaitLossEvidence();
        group.stopAll();
        group.startAll();
        awaitLossEvidence();
        await().during(Duration.ofSeconds(1)).until(() -> group.findLeader().isEmpty());

        RaftReplica log = group.getReplicas().getLast().getLog();
        survivor.stop();
        assertThatThrownBy(() -> log.acceptLoss(ACCEPTANCE)).hasMessageContaining("replica 0 may be the most complete");
        group.start(survivor);
        awaitLossEvidence();
        log.acceptLoss(ACCEPTANCE);

        group.assertConverges();
        assertThat(group.getReplicas())
                .allMatch(replica -> replica.getLog().getLossAcceptance().equals(ACCEPTANCE));
    }

    @Test
    void corruptLineageHeals() throws IOException {
        TestReplica replica = group.awaitLeader();
        replica.stop();
        TestReplica.flipBit(replica.findFiles(LineageFile.FILE_NAME).getFirst(), 10);
        group.start(replica);
        group.assertConverges();
    }

    private void awaitLossEvidence() {
        for (TestReplica replica : group.getReplicas()) {
            TestGroup.waitUntil(
                    "the evidence", () -> replica.getLog().getLossEvidence().startsWith("replicas 1 and 2"));
        }
    }

    /** Commits a command that {@link TestGroup#assertConverges} does not expect, unless the leader changes. */
    private void commitUnrecordedCommand() {
        TestReplica leader = group.awaitLeader();
        long term = leader.getLeaderTerm();
        long id = group.propose(leader, term, TestGroup.COMMAND_BYTES);
        TestGroup.waitUntil(
                "command " + id, () -> leader.getIds().contains(id) || term == 0 || leader.getLeaderTerm() != term);
    }
}
