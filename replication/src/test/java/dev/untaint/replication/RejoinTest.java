package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose disk is empty, old or corrupt never costs an acknowledged command. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class RejoinTest {
    private static final Duration SEVERAL_ELECTION_TIMEOUTS = Duration.ofSeconds(2);

    @TempDir
    private Path directory;

    private TestGroup group;

    enum DiskFault {
        WIPE,
        ROLLBACK,
        FLIP_IN_OLD_SEGMENT,
        FLIP_IN_OPEN_SEGMENT,
        FLIP_IN_TERM_FILE,
        CORRUPT_CONFIGURATION_FILE,
        FLIP_IN_MANIFEST,
        FLIP_IN_STATE_FILE
    }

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
    @EnumSource(names = {"WIPE", "ROLLBACK", "FLIP_IN_OPEN_SEGMENT", "FLIP_IN_STATE_FILE"})
    void twoReplicasWithoutAWriteWaitForItsOnlyHolder(DiskFault fault) throws IOException {
        Roles roles = commitOnTwoReplicasAndCorruptOne(fault);
        roles.holder().setIsolated(true);
        roles.lagging().setIsolated(false);
        group.start(roles.corrupted());

        await().during(SEVERAL_ELECTION_TIMEOUTS).until(() -> group.findLeader().isEmpty());
        TestGroup.waitUntil(
                "the problem", () -> roles.corrupted().getLog().getError().contains("waiting for both other replicas"));

        roles.holder().setIsolated(false);
        group.assertConverges();
    }

    @Test
    void replicaThatReachedBothPeersButDidNotCatchUpElectsNoStaleLeader() throws IOException {
        Roles roles = commitOnTwoReplicasAndCorruptOne(DiskFault.ROLLBACK);
        // With a full disk, the holder answers status queries but replicates nothing.
        roles.holder().stop();
        roles.holder().setFreeBytes(0);
        group.startAll();
        roles.lagging().setIsolated(false);
        TestGroup.waitUntil(
                "the vote floor", () -> roles.corrupted().getLog().getError().startsWith("catching up"));

        await().during(SEVERAL_ELECTION_TIMEOUTS).until(() -> group.findLeader().isEmpty());

        roles.holder().setFreeBytes(Long.MAX_VALUE);
        group.assertConverges();
    }

    @Test
    void wipedReplicaNeitherVotesTwiceNorFollowsADeposedLeader() throws IOException {
        TestReplica deposed = group.awaitLeader();
        long oldTerm = deposed.getLeaderTerm();
        deposed.setIsolated(true);
        TestReplica leader = group.awaitLeader();
        long term = leader.getLeaderTerm();
        TestReplica voter = group.getOthers(leader).stream()
                .filter(replica -> !replica.equals(deposed))
                .findFirst()
                .orElseThrow();
        voter.stop();
        voter.wipeDisk();
        for (TestReplica replica : List.of(deposed, leader)) {
            replica.stop();
            replica.setFreeBytes(0);
        }
        deposed.setIsolated(false);
        group.startAll();
        TestGroup.waitUntil("the vote floor", () -> voter.getLog().getError().startsWith("catching up"));

        assertThat(voter.getLog().getMetrics().term()).isGreaterThan(oldTerm).isGreaterThanOrEqualTo(term);
        assertThat(voter.findFiles(".*/raft-meta").getFirst()).content().contains("votedFor=" + voter.getIndex());

        group.getReplicas().forEach(replica -> replica.setFreeBytes(Long.MAX_VALUE));
        group.assertConverges();
    }

    @ParameterizedTest
    @EnumSource
    void groupRestartsWithOneDamagedDisk(DiskFault fault) throws IOException {
        Roles roles = commitOnTwoReplicasAndCorruptOne(fault);
        group.stopAll();
        roles.lagging().setIsolated(false);

        group.startAll();

        group.assertConverges();
    }

    @Test
    void tornTailsOnAllReplicasAreCut() throws IOException {
        group.stopAll();
        for (TestReplica replica : group.getReplicas()) {
            byte[] tornEntry = Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096);
            Files.write(replica.findFiles(".*/log_inprogress_.*").getFirst(), tornEntry, StandardOpenOption.APPEND);
        }

        group.startAll();

        group.assertConverges();
    }

    /** A killed replica leaves the preallocated end of its open segment, which large entries grow past 1 MiB. */
    @Test
    void largeEntryBeforeManyPreallocatedBytesIsRead() throws IOException {
        group.stopAll();
        try (TestGroup large =
                new TestGroup(directory.resolve("large"), ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES)) {
            large.assertConverges();
            TestReplica leader = large.awaitLeader();
            large.propose(leader, leader.getLeaderTerm(), 2_000_000);
            large.assertConverges();
            large.stopAll();
            for (TestReplica replica : large.getReplicas()) {
                Files.write(
                        replica.findFiles(".*/log_inprogress_.*").getFirst(),
                        new byte[3 << 20],
                        StandardOpenOption.APPEND);
            }
            large.startAll();
            large.assertConverges();
        }
    }

    @Test
    void reportedCorruptionRebuildsTheReplicaFromItsPeers() throws IOException {
        TestReplica leader = group.awaitLeader();
        TestReplica.flipBit(leader.findFiles("work/ids-0+").getFirst(), 0);

        leader.getLog().reportCorruption("injected corruption");

        TestGroup.waitUntil("a new state machine", () -> leader.getFactoryCallCount() > 1);
        group.assertConverges();
        group.stopAll();
        group.startAll();
        group.assertConverges();
    }

    @Test
    void factoryThatFailsOnAllReplicasDeletesNothing() throws IOException {
        group.stopAll();
        group.getReplicas().forEach(replica -> replica.setFactoryFailing(true));
        group.startAll();
        TestGroup.waitUntil(
                "repeated attempts",
                () -> group.getReplicas().stream().anyMatch(replica -> replica.getFactoryCallCount() > 3));
        assertThat(group.findLeader()).isEmpty();

        group.getReplicas().forEach(replica -> replica.setFactoryFailing(false));

        group.assertConverges();
    }

    @Test
    void replacementAtANewAddressGetsACheckpointAndLogsStayBounded() throws IOException {
        TestReplica destroyed = group.awaitLeader();
        destroyed.stop();
        destroyed.wipeDisk();
        TestReplica leader = group.awaitLeader();
        commitPastLogRetention(leader);

        group.moveReplica(destroyed);
        group.start(destroyed);

        group.assertConverges();
        assertThat(destroyed.getFactoryCallCount()).isGreaterThanOrEqualTo(3);
        leader.setIsolated(true);
        group.commitCommands(3);
        leader.setIsolated(false);
        group.assertConverges();
    }

    @Test
    void slowInstallationOfACheckpointNeedsNoSecondTransfer() throws IOException {
        TestReplica follower = group.getOthers(group.awaitLeader()).getFirst();
        follower.stop();
        commitPastLogRetention(group.awaitLeader());
        int installationCall = follower.getFactoryCallCount() + 2;
        CompletableFuture<Void> release = new CompletableFuture<>();
        follower.setFactoryListener(() -> {
            if (follower.getFactoryCallCount() == installationCall) {
                release.join();
            }
        });
        group.start(follower);
        try {
            TestGroup.waitUntil("the installation", () -> follower.getFactoryCallCount() == installationCall);
            for (int i = 0; i < 20; i++) {
                group.commitCommands(1);
                group.getOthers(follower)
                        .forEach(replica -> replica.getLog().createCheckpoint().join());
            }
        } finally {
            release.complete(null);
        }

        group.assertConverges();
        assertThat(follower.getFactoryCallCount()).isEqualTo(installationCall);
    }

    @Test
    void corruptFileAtTheSourceOfATransferHealsBothReplicas() throws IOException {
        TestReplica leader = group.awaitLeader();
        TestReplica follower = group.getOthers(leader).getFirst();
        follower.stop();
        commitPastLogRetention(leader);
        List<Path> files = leader.findFiles("work/ids-.*");
        TestReplica.flipBit(files.get(files.size() - 3), 0);

        group.start(follower);

        group.assertConverges();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void randomFaultsLoseNothing(long seed) throws IOException {
        Random random = new Random(seed);
        TestReplica unreliable = group.getReplicas().get(random.nextInt(ReplicaOptions.REPLICA_COUNT));
        for (int round = 0; round < 4; round++) {
            group.commitCommands(random.nextInt(10));
            unreliable.stop();
            unreliable.backUpDisk();
            group.start(unreliable);
            group.commitCommands(random.nextInt(10));
            TestReplica leader = group.awaitLeader();
            for (int i = random.nextInt(20); i > 0; i--) {
                group.propose(leader, leader.getLeaderTerm(), 8 + random.nextInt(1 << random.nextInt(22)));
            }
            unreliable.stop();
            injectFault(unreliable, random.nextBoolean() ? DiskFault.WIPE : DiskFault.ROLLBACK);
            group.startAll();
            group.getReplicas().stream().filter(_ -> random.nextBoolean()).forEach(TestReplica::stop);
            group.startAll();
        }
        group.assertConverges();
    }

    private record Roles(TestReplica holder, TestReplica corrupted, TestReplica lagging) {}

    /** Leaves the damaged replica stopped and the lagging one isolated. */
    private Roles commitOnTwoReplicasAndCorruptOne(DiskFault fault) throws IOException {
        TestReplica holder = group.awaitLeader();
        TestReplica corrupted = group.getOthers(holder).getFirst();
        TestReplica lagging = group.getOthers(holder).getLast();
        if (fault == DiskFault.ROLLBACK) {
            corrupted.stop();
            corrupted.backUpDisk();
            group.start(corrupted);
            group.assertConverges();
        }
        lagging.setIsolated(true);
        group.commitCommands(5);
        corrupted.stop();
        injectFault(corrupted, fault);
        return new Roles(holder, corrupted, lagging);
    }

    /** Commits until the leader has purged what a replica that is now absent would need. */
    private void commitPastLogRetention(TestReplica leader) throws IOException {
        Path marker = leader.findFiles(".*/log_inprogress_.*").getFirst();
        String startIndex = String.valueOf(marker.getFileName()).replace("log_inprogress_", "");
        long nextIndex = Long.parseLong(startIndex) + 10;
        TestGroup.waitUntil("a purge of the log", () -> {
            group.commitCommands(4);
            return Stream.of(Objects.requireNonNull(
                            DurableFiles.getParent(marker).toFile().list()))
                    .filter(name -> name.matches("log_\\d+-\\d+"))
                    .allMatch(name -> Long.parseLong(name.split("[_-]", -1)[1]) > nextIndex);
        });
    }

    private static void injectFault(TestReplica replica, DiskFault fault) throws IOException {
        switch (fault) {
            case WIPE -> replica.wipeDisk();
            case ROLLBACK -> replica.rollBackDisk();
            case FLIP_IN_OLD_SEGMENT -> flipMiddleBit(replica, ".*/log_\\d+-\\d+");
            case FLIP_IN_OPEN_SEGMENT -> flipMiddleBit(replica, ".*/log_inprogress_.*");
            case FLIP_IN_TERM_FILE -> flipMiddleBit(replica, ".*/raft-meta");
            case CORRUPT_CONFIGURATION_FILE ->
                Files.writeString(replica.findFiles(".*/raft-meta").getFirst().resolveSibling("raft-meta.conf"), "?");
            case FLIP_IN_MANIFEST -> flipMiddleBit(replica, "checkpoints/.*/manifest");
            case FLIP_IN_STATE_FILE -> flipMiddleBit(replica, "checkpoints/.*/ids-.*");
        }
    }

    private static void flipMiddleBit(TestReplica replica, String pattern) throws IOException {
        Path file = replica.findFiles(pattern).getFirst();
        TestReplica.flipBit(file, Files.size(file) / 2);
    }
}
