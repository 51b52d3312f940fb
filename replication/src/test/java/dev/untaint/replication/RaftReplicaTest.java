package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The contract of the log when no disk loses data. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class RaftReplicaTest {
    private static final int POLL_MILLIS = 10;

    /** Two election timeouts, and a third because Ratis skips the check after a late wake-up. */
    private static final int MAX_DETECTION_MILLIS = 3 * 520;

    /** A split vote or a slow fsync of the vote costs a round. */
    private static final long MAX_ELECTION_ROUNDS = 8;

    @TempDir
    private Path directory;

    private TestGroup group;

    @BeforeEach
    void startGroup() throws IOException {
        group = new TestGroup(directory, ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES);
        group.assertConverges();
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @Test
    void commitsConcurrentProposalsInOrderAndInFewEntries() {
        TestReplica leader = group.awaitLeader();
        List<Long> expected = new ArrayList<>(leader.getIds());
        for (int i = 0; i < 5_000; i++) {
            expected.add(group.propose(leader, leader.getLeaderTerm(), 300));
        }
        group.propose(leader, leader.getLeaderTerm() + 1, 300);
        expected.add(group.propose(leader, leader.getLeaderTerm(), RaftReplica.MAX_COMMAND_BYTES));

        TestGroup.waitUntil("the last command", () -> leader.getMachine().hasLastId(expected.getLast()));

        assertThat(leader.getIds()).isEqualTo(expected);
        assertThat(leader.getLog().getPendingBytes()).isZero();
        assertThat(leader.getLog().getMetrics().role()).isEqualTo(ReplicaRole.LEADER);
        assertThat(leader.getLog().getMetrics().commitCount()).isBetween(40L, 1_000L);
        assertThatThrownBy(() -> group.propose(leader, leader.getLeaderTerm(), RaftReplica.MAX_COMMAND_BYTES + 1))
                .hasMessageContaining("at most");
        group.assertConverges();
    }

    /** A new leader counts the leases of its predecessor from that time. */
    @Test
    void commandAgeOfEachReplicaEndsAtItsLastCommand() {
        TestGroup.waitUntil(
                "the commands have aged",
                () -> group.getReplicas().stream()
                        .allMatch(replica -> replica.getLog().getCommandAgeMillis() > 300));
        long startNanos = System.nanoTime();

        group.commitCommands(1);
        group.assertConverges();

        for (TestReplica replica : group.getReplicas()) {
            long ageMillis = replica.getLog().getCommandAgeMillis();
            assertThat(ageMillis).isLessThanOrEqualTo((System.nanoTime() - startNanos) / 1_000_000);
        }
    }

    @Test
    void requestedCheckpointCoversAllAppliedEntriesAndIsRestored() throws IOException {
        for (TestReplica replica : group.getReplicas()) {
            assertThat(replica.findFiles("checkpoints/.*/manifest")).isEmpty();
            replica.getLog().createCheckpoint().join();
            replica.getLog().createCheckpoint().join();
            assertThat(replica.findFiles("checkpoints/.*/ids-.*")).hasSize(1);
        }
        group.commitCommands(2);
        RaftReplica stopped = group.awaitLeader().getLog();
        group.stopAll();
        assertThatThrownBy(stopped.createCheckpoint()::join).hasRootCauseMessage("closed");

        group.startAll();

        group.assertConverges();
    }

    @Test
    void partlyCommittedCommandIsDroppedByTheNextLeader() {
        TestReplica leader = group.awaitLeader();
        long startIndex = leader.getLog().getMetrics().appliedIndex();
        group.propose(leader, leader.getLeaderTerm(), RaftReplica.MAX_COMMAND_BYTES);
        TestGroup.waitUntil("the first part", () -> leader.getLog().getMetrics().appliedIndex() > startIndex);

        leader.setIsolated(true);
        group.commitCommands(2);
        leader.setIsolated(false);

        group.assertConverges();
    }

    @Test
    void isolatedLeaderStepsDownAndLosesOnlyUnacknowledgedCommands() {
        TestReplica leader = group.awaitLeader();
        leader.setIsolated(true);
        long lostId = group.propose(leader, leader.getLeaderTerm(), 300);

        TestGroup.waitUntil("the leader to step down", () -> leader.getLeaderTerm() == 0);
        assertThat(leader.getLog().getError()).contains("no leader");
        group.commitCommands(3);
        leader.setIsolated(false);

        group.assertConverges();
        assertThat(leader.getIds()).doesNotContain(lostId);
    }

    @Test
    void stallOfTheOnlyFollowerDoesNotEndTheTerm() throws InterruptedException {
        TestReplica leader = group.awaitLeader();
        List<TestReplica> followers = group.getOthers(leader);
        followers.getFirst().stop();
        group.commitCommands(1);
        Thread.sleep(200);
        long term = leader.getLeaderTerm();
        long startNanos = System.nanoTime();

        followers.getLast().setIsolated(true);
        Thread.sleep(1_100);
        long termAfterStall = leader.getLeaderTerm();
        long stallNanos = System.nanoTime() - startNanos;
        followers.getLast().setIsolated(false);

        assumeTrue(stallNanos < 1_300_000_000, "a busy machine has prolonged the stall");
        assertThat(termAfterStall).isEqualTo(term);
        group.commitCommands(1);
    }

    /** The median keeps a busy machine's scheduling delays out of the wall-clock bound. */
    @Test
    void leaderFailureCostsAboutOneSecond() throws IOException, InterruptedException {
        List<Duration> outages = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            TestReplica leader = group.awaitLeader();
            long startNanos = System.nanoTime();
            assertBoundedFailover(leader);
            outages.add(Duration.ofNanos(System.nanoTime() - startNanos));
            leader.stop();
            leader.setIsolated(false);
            group.start(leader);
            group.assertConverges();
        }
        assertThat(outages.stream().sorted().toList().get(1)).isLessThan(Duration.ofMillis(1_200));
    }

    /** The other follower lacks the last entry, so only the restarted one can win. */
    @Test
    void restartedFollowerDetectsALeaderFailureAsSoonAsOthers() throws IOException, InterruptedException {
        List<TestReplica> followers = new ArrayList<>(group.getOthers(group.awaitLeader()));
        followers.sort(Comparator.comparing(follower -> follower.getIndex() == TestGroup.PREFERRED_LEADER));
        followers.getFirst().stop();
        group.start(followers.getFirst());
        group.assertConverges();
        followers.getLast().setIsolated(true);
        group.commitCommands(1);
        TestReplica leader = group.awaitLeader();
        leader.setIsolated(true);
        followers.getLast().setIsolated(false);

        assertBoundedFailover(leader);
    }

    /** Time is counted in sleeps, which a busy machine prolongs as it delays the replicas' threads. */
    private void assertBoundedFailover(TestReplica leader) throws InterruptedException {
        long term = leader.getLog().getMetrics().term();
        List<TestReplica> followers = group.getOthers(leader);
        leader.setIsolated(true);
        for (int sleepCount = 0;
                followers.stream()
                        .allMatch(follower -> follower.getLog().getMetrics().term() <= term);
                sleepCount++) {
            assertThat(sleepCount * POLL_MILLIS)
                    .as("ms until an election starts")
                    .isLessThan(MAX_DETECTION_MILLIS);
            Thread.sleep(POLL_MILLIS);
        }
        assertThat(group.awaitLeader().getLog().getMetrics().term() - term)
                .as("election rounds")
                .isBetween(1L, MAX_ELECTION_ROUNDS);
    }

    @Test
    void followerFailureAndRejoinDelayNoCommit() throws IOException {
        TestReplica leader = group.awaitLeader();
        long term = leader.getLeaderTerm();
        TestReplica follower = group.getOthers(leader).getFirst();
        List<Duration> latencies = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            follower.setIsolated(true);
            latencies.add(measureCommit());
            follower.stop();
            follower.setIsolated(false);
            latencies.add(measureCommit());
            group.start(follower);
            latencies.add(measureCommit());
            group.assertConverges();
        }
        assertThat(latencies.stream().sorted().toList().get(6)).isLessThan(Duration.ofMillis(100));
        assertThat(leader.getLeaderTerm()).isEqualTo(term);
    }

    @Test
    void fullDiskIsReportedAndRecoversWhenSpaceIsFreed() {
        TestReplica leader = group.awaitLeader();
        leader.setFreeBytes(0);
        TestGroup.waitUntil("the refusal", () -> leader.getLog().getError().startsWith("disk full"));
        group.commitCommands(3);

        group.getReplicas().forEach(replica -> replica.setFreeBytes(0));
        for (TestReplica replica : group.getReplicas()) {
            TestGroup.waitUntil("the refusal", () -> replica.getLog().getError().startsWith("disk full"));
        }
        assertThat(group.findLeader()).isEmpty();

        group.getOthers(leader).forEach(replica -> replica.setFreeBytes(Long.MAX_VALUE));
        group.commitCommands(3);
        leader.setFreeBytes(Long.MAX_VALUE);
        group.assertConverges();
    }

    @Test
    void stateMachineThatThrowsIsReplacedAndAppliesEachEntryOnce() {
        TestReplica leader = group.awaitLeader();
        leader.getMachine().failNextApply();

        group.commitCommands(3);

        group.assertConverges();
        assertThat(leader.getFactoryCallCount()).isEqualTo(2);
    }

    @Test
    void stateMachineThatReportsAFailureIsReplaced() {
        TestReplica leader = group.awaitLeader();
        leader.getLog().restartStateMachine(new IllegalStateException("injected failure"));

        group.assertConverges();
        assertThat(leader.getFactoryCallCount()).isEqualTo(2);
    }

    @Test
    void leaderThatAppliesNothingIsReplaced() {
        TestReplica leader = group.awaitLeader();
        CompletableFuture<Void> release = new CompletableFuture<>();
        leader.getOwner().execute(release::join);
        try {
            group.propose(leader, leader.getLeaderTerm(), 300);
            TestGroup.waitUntil("another leader", () -> !group.awaitLeader().equals(leader));
            group.commitCommands(1);
        } finally {
            release.complete(null);
        }
        group.assertConverges();
    }

    @Test
    void blockedOwnerThreadBoundsTheBacklog() {
        TestReplica leader = group.awaitLeader();
        TestReplica follower = group.getOthers(leader).getFirst();
        CompletableFuture<Void> release = new CompletableFuture<>();
        follower.getOwner().execute(release::join);
        try {
            group.propose(leader, leader.getLeaderTerm(), 30 << 20);
            group.commitCommands(1);
            TestGroup.waitUntil(
                    "a backlog", () -> follower.getOwner().getQueue().size() >= 7);
            await().during(Duration.ofMillis(300))
                    .until(() -> follower.getOwner().getQueue().size() <= 8);
        } finally {
            release.complete(null);
        }
        group.assertConverges();
    }

    @Test
    void refusesPortOrDirectoryInUseAndDirectoryOfAnotherGroup() {
        TestReplica running = group.getReplicas().getFirst();
        assertThatThrownBy(() -> startReplica(directory.resolve("other"), "group", running.getAddress()))
                .hasMessageContaining("cannot listen on");
        assertThatThrownBy(() -> startReplica(running.getDirectory(), "group", TestReplica.findFreeAddress()))
                .hasMessageContaining("is in use");
        running.stop();
        assertThatThrownBy(() -> startReplica(running.getDirectory(), "other", running.getAddress()))
                .hasMessageContaining("does not belong to group other");
    }

    @Test
    void peersRefuseReplicaOfAnotherGroup() throws IOException {
        try (RaftReplica stranger = startReplica(directory.resolve("other"), "other", TestReplica.findFreeAddress())) {
            TestGroup.waitUntil("the refusal", () -> stranger.getError().contains("this address serves"));
            assertThat(stranger.getMetrics().role()).isEqualTo(ReplicaRole.RECOVERING);
        }
    }

    private Duration measureCommit() {
        long startNanos = System.nanoTime();
        group.commitCommands(1);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private RaftReplica startReplica(Path dataDirectory, String groupName, InetSocketAddress address)
            throws IOException {
        List<TestReplica> replicas = group.getReplicas();
        List<InetSocketAddress> peers =
                List.of(address, replicas.get(1).getAddress(), replicas.get(2).getAddress());
        return RaftReplica.start(
                new ReplicaOptions(dataDirectory, "cluster", groupName, 0, peers, 0, 1 << 20),
                Runnable::run,
                (_, working, checkpoint) -> new RecordingMachine(Thread.currentThread(), working, checkpoint));
    }
}
