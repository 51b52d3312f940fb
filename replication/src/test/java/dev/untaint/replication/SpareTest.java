package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.faults.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A replaced node and its spare never both count for their group. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class SpareTest {
    @TempDir
    private Path directory;

    private TestGroup group;
    private TestReplica replaced;
    private List<TestReplica> peers;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES);
        group.commitCommands(12);
        group.assertConverges();
        replaced = group.awaitLeader();
        peers = group.getOthers(replaced);
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @Test
    void replacedLeaderCommitsAndReceivesNothing() throws IOException {
        List<Long> ids = replaced.getIds();
        long term = replaced.getLeaderTerm();
        peers.forEach(peer -> group.announceSpare(peer, replaced.getIndex()));
        long id = group.propose(replaced, term, TestGroup.COMMAND_BYTES);
        TestGroup.waitUntil("the step-down", () -> replaced.getLeaderTerm() == 0);
        group.commitCommands(3);
        assertThat(replaced.getIds()).isEqualTo(ids);
        assertThat(group.awaitLeader().getIds()).doesNotContain(id);

        replaced.stop();
        group.start(replaced);
        waitForRefusal(replaced);
        startSpare();
        group.assertConverges();
    }

    @Test
    void spareWaitsUntilBothPeersRefuseItsPredecessor() throws IOException {
        group.announceSpare(peers.getFirst(), replaced.getIndex());
        startSpare();
        group.commitCommands(3);
        waitForRefusal(replaced);
        assertThat(replaced.getIds()).isEmpty();
        group.announceSpare(peers.getLast(), replaced.getIndex());
        group.assertConverges();
    }

    @Test
    void spareVotesOnlyOnceItHasCaughtUp() throws IOException {
        peers.forEach(peer -> group.announceSpare(peer, replaced.getIndex()));
        group.stopAll();
        // With a full disk, a peer answers status queries but does not vote.
        peers.getFirst().setFreeBytes(0);
        startSpare();
        TestGroup.waitUntil("the vote floor", () -> replaced.getLog().getError().startsWith("catching up"));
        await().during(Duration.ofSeconds(4)).until(() -> group.findLeader().isEmpty());

        peers.getFirst().setFreeBytes(Long.MAX_VALUE);
        group.assertConverges();
        TestReplica stopped = peers.contains(group.awaitLeader()) ? group.awaitLeader() : peers.getFirst();
        stopped.stop();
        group.commitCommands(3);
    }

    private void startSpare() throws IOException {
        replaced.stop();
        replaced.wipeDisk();
        group.announceSpare(replaced, replaced.getIndex());
        group.startAll();
    }

    private static void waitForRefusal(TestReplica replica) {
        TestGroup.waitUntil("the refusal", () -> replica.getLog().getError().contains("the spares that are replicas"));
    }

    @Test
    void peersRestartInTurnBeforeTheReplacement() throws IOException {
        replaced.stop();
        group.commitCommands(1);

        for (TestReplica peer : peers) {
            peer.stop();
            group.start(peer);
            group.commitCommands(2);
        }

        group.start(replaced);
        group.assertConverges();
    }

    @Test
    void peerWithTheDiskOfAnEarlierStopWaitsForBothReplicas() throws IOException {
        replaced.stop();
        TestReplica peer = peers.getFirst();
        peer.stop();
        peer.backUpDisk();
        group.start(peer);
        group.commitCommands(2);
        peer.stop();
        peer.rollBackDisk();

        group.start(peer);

        TestGroup.waitUntil("the wait", () -> peer.getLog().getError().contains("waiting for both other replicas"));
        group.start(replaced);
        group.assertConverges();
    }

    @Test
    @ExpectedFailure(message = "(?s).*the restarted replica joins.*")
    void peerThatCrashesBeforeTheReplacementJoinsAgain() throws IOException {
        group.getReplicas().getLast().stop();
        group.commitCommands(1);
        TestReplica peer = group.getReplicas().getFirst();

        peer.stop();
        Files.delete(peer.getDirectory().resolve(StopWitness.FILE_NAME));
        group.start(peer);

        TestGroup.waitUntil("the first query", () -> !peer.getLog().getError().equals("starting"));
        assertThat(peer.getLog().getError())
                .as("the restarted replica joins")
                .doesNotContain("waiting for both other replicas");
    }
}
