package dev.untaint.replication;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A replica that stops gracefully, in any state, starts again with one peer, and forgets none of its bounds. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class GracefulStopTest {
    @TempDir
    private Path directory;

    private TestGroup group;
    private TestReplica witness;
    private TestReplica restarted;
    private TestReplica lost;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory, ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES);
        group.assertConverges();
        witness = group.getReplicas().get(0);
        restarted = group.getReplicas().get(1);
        lost = group.getReplicas().get(2);
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @Test
    void replicaWithAFullDiskStartsAgain() throws IOException {
        lost.stop();
        restarted.setFreeBytes(0);
        waitForError("disk full");

        restarted.stop();
        restarted.setFreeBytes(Long.MAX_VALUE);

        assertRestartCommits();
    }

    @Test
    void replicaThatStopsInEachPhaseOfItsStartStartsAgain() throws IOException {
        lost.stop();
        restarted.stop();
        // Before it redeems its token.
        restarted.setFreeBytes(0);
        group.start(restarted);
        waitForError("disk full");
        restarted.stop();
        restarted.setFreeBytes(Long.MAX_VALUE);
        // With its vote floor.
        startAndStopWithoutStateMachine();
        // With a redeemed token, but no vote floor, since the witness is not running.
        witness.setFreeBytes(0);
        TestGroup.waitUntil("the full disk", () -> witness.getLog().getError().startsWith("disk full"));
        group.start(restarted);
        waitForError("waiting for both other replicas");
        restarted.stop();
        witness.setFreeBytes(Long.MAX_VALUE);

        assertRestartCommits();
    }

    @Test
    void replicaThatStopsBelowItsVoteFloorKeepsThatFloor() throws IOException {
        restarted.stop();
        restarted.backUpDisk();
        group.start(restarted);
        group.assertConverges();
        witness.setIsolated(true);
        group.commitCommands(3);
        restarted.stop();
        restarted.rollBackDisk();
        // The only holder of those commands reports its status, and replicates nothing.
        lost.setFreeBytes(0);
        TestGroup.waitUntil("the full disk", () -> lost.getLog().getError().startsWith("disk full"));
        witness.setIsolated(false);
        group.start(restarted);
        waitForError("catching up");
        lost.stop();

        restarted.stop();
        group.start(restarted);

        waitForError("catching up");
        await().during(Duration.ofSeconds(3)).until(() -> group.findLeader().isEmpty());
        lost.setFreeBytes(Long.MAX_VALUE);
        group.start(lost);
        group.assertConverges();
    }

    @Test
    void diskOfAStopDuringAnEarlierStartProvesNothing() throws IOException {
        lost.stop();
        restarted.stop();
        startAndStopWithoutStateMachine();
        restarted.backUpDisk();
        group.start(restarted);
        group.commitCommands(2);
        restarted.stop();
        restarted.rollBackDisk();

        for (int start = 0; start < 2; start++) {
            restarted.stop();
            group.start(restarted);
            waitForError("waiting for both other replicas");
        }
    }

    @Test
    void followerThatDoesNotApplyCommittedEntriesIsNotInSync() {
        TestReplica follower = group.getOthers(group.awaitLeader()).getFirst();
        TestGroup.waitUntil("the sync", () -> follower.getLog().isInSync());
        CompletableFuture<Void> release = new CompletableFuture<>();
        follower.getOwner().execute(release::join);
        try {
            group.commitCommands(1);
            TestGroup.waitUntil("the lag", () -> !follower.getLog().isInSync());
        } finally {
            release.complete(null);
        }
        TestGroup.waitUntil("the sync", () -> follower.getLog().isInSync());
    }

    private void startAndStopWithoutStateMachine() throws IOException {
        restarted.setFactoryFailing(true);
        group.start(restarted);
        waitForError("injected factory failure");
        restarted.stop();
        restarted.setFactoryFailing(false);
    }

    private void assertRestartCommits() throws IOException {
        group.start(restarted);
        group.commitCommands(2);
        group.start(lost);
        group.assertConverges();
    }

    private void waitForError(String prefix) {
        TestGroup.waitUntil(prefix, () -> restarted.getLog().getError().startsWith(prefix));
    }
}
