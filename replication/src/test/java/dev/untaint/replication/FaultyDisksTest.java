package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.faults.FaultyDisk;
import dev.untaint.faults.FaultyDisk.Fault;
import dev.untaint.faults.FileOperation;
import dev.untaint.protocol.environment.UnreadableHistoryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A running group on failing disks stops or recovers, and keeps every acknowledged command through a power loss. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class FaultyDisksTest {
    private final List<FaultyDisk> disks = new ArrayList<>();

    @TempDir
    private Path directory;

    @BeforeEach
    void mountDisks() throws IOException {
        for (int index = 0; index < ReplicaOptions.REPLICA_COUNT; index++) {
            disks.add(FaultyDisk.mount(directory.resolve("replica-" + index), index + 2));
        }
    }

    @AfterEach
    void unmountDisks() {
        disks.forEach(FaultyDisk::close);
    }

    /** {@code -Duntaint.diskFaultSeeds=N} runs more. */
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("untaint.diskFaultSeeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomFaultsLoseNothing(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        try (TestGroup group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES)) {
            group.assertConverges();
            for (int round = 0; round < 2; round++) {
                for (int step = 0; step < 2; step++) {
                    scheduleErrors(random);
                    group.commitCommands(1 + random.nextInt(12));
                }
                cyclePower(group);
                group.startAll();
            }
            group.assertConverges();
            // Wrong bytes are a loss of data, which only one replica at a time may suffer.
            disks.get(random.nextInt(disks.size())).scheduleFault(Fault.BIT_FLIP, random.nextInt(20), (_, _) -> true);
            group.commitCommands(10);
            cyclePower(group);
            group.startAll();
            group.assertConverges();
        }
    }

    @ParameterizedTest
    @CsvSource({"log_inprogress_, 1000000", "ids-, 16384"})
    void failedFsyncOnEveryReplicaLosesNothing(String filePrefix, long checkpointBytes) throws IOException {
        try (TestGroup group = new TestGroup(directory, checkpointBytes)) {
            group.assertConverges();
            for (FaultyDisk disk : disks) {
                disk.scheduleFault(
                        Fault.ERROR,
                        0,
                        (operation, name) -> operation == FileOperation.SYNC && name.startsWith(filePrefix));
            }
            TestGroup.waitUntil("the faults", () -> {
                group.commitCommands(1);
                return disks.stream().noneMatch(FaultyDisk::hasPendingFault);
            });
            group.commitCommands(8);
            cyclePower(group);
            group.startAll();
            group.assertConverges();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "SYNC"})
    void faultInACheckpointTransferLosesNothing(FileOperation failing) throws IOException {
        try (TestGroup group = startGroupWithCheckpoints()) {
            TestReplica replica = group.getReplicas().getFirst();
            disks.getFirst()
                    .scheduleFault(Fault.ERROR, 0, (operation, name) -> operation == failing && name.equals("partial"));
            replica.getLog().reportCorruption("injected corruption");
            TestGroup.waitUntil("the fault", () -> !disks.getFirst().hasPendingFault());
            group.assertConverges();
            cyclePower(group);
            group.startAll();
            group.assertConverges();
        }
    }

    @Test
    void candidatesThatFailToStoreTheirVotesStillElectALeader() throws IOException {
        try (TestGroup group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES)) {
            group.assertConverges();
            for (FaultyDisk disk : disks) {
                disk.scheduleFault(
                        Fault.ERROR,
                        0,
                        (operation, name) -> operation == FileOperation.SYNC && name.equals("raft-meta.tmp"));
            }
            TestReplica leader = group.awaitLeader();
            leader.setIsolated(true);
            group.commitCommands(1);
            leader.setIsolated(false);
            group.assertConverges();
        }
    }

    /** A vote outlasts the timeout of a reply, and the period after which an idle candidate counts as stalled. */
    @Test
    void votesOfOverThreeSecondsElectALeader() throws IOException {
        try (TestGroup group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES)) {
            group.assertConverges();
            TestReplica leader = group.awaitLeader();
            for (TestReplica replica : group.getOthers(leader)) {
                disks.get(replica.getIndex()).scheduleFault(Fault.ERROR, 0, (operation, name) -> {
                    if (operation == FileOperation.SYNC && name.equals("raft-meta.tmp")) {
                        new CompletableFuture<Boolean>()
                                .completeOnTimeout(true, 3_200, TimeUnit.MILLISECONDS)
                                .join();
                    }
                    return false;
                });
            }
            leader.setIsolated(true);

            await().atMost(Duration.ofSeconds(90))
                    .until(() -> group.findLeader().isPresent());

            disks.forEach(FaultyDisk::cancelFault);
            assertThat(group.getReplicas()).allMatch(replica -> replica.getFactoryCallCount() == 1);
            leader.setIsolated(false);
            group.assertConverges();
        }
    }

    @Test
    void followerThatHasAppliedOnlyItsFirstRequestsIsNotInSync() throws IOException {
        try (TestGroup group = new TestGroup(directory, ReplicaOptions.DEFAULT_CHECKPOINT_THRESHOLD_BYTES)) {
            group.assertConverges();
            TestReplica leader = group.awaitLeader();
            TestReplica follower = group.getOthers(leader).getFirst();
            int idCount = follower.getIds().size();
            follower.stop();
            for (int count = 0; count < 16; count++) {
                group.propose(leader, leader.getLeaderTerm(), 1 << 20);
                group.commitCommands(1);
            }
            CompletableFuture<Void> release = new CompletableFuture<>();
            disks.get(follower.getIndex()).scheduleFault(Fault.ERROR, 0, (operation, name) -> {
                if (name.startsWith("log_inprogress_") && follower.getIds().size() > idCount + 4) {
                    release.join();
                }
                return false;
            });
            try {
                group.start(follower);
                TestGroup.waitUntil("the first entries", () -> follower.getIds().size() > idCount + 4);

                assertThat(follower.getLog().isInSync()
                                && follower.getIds().size() < leader.getIds().size())
                        .isFalse();
            } finally {
                release.complete(null);
            }
            TestGroup.waitUntil("the sync", () -> follower.getLog().isInSync());
        }
    }

    @Test
    void failureToOpenACheckpointIsRetried() throws IOException {
        try (TestGroup group = startGroupWithCheckpoints()) {
            TestReplica replica = group.getReplicas().getFirst();
            replica.stop();
            List<Path> files = replica.findFiles("(checkpoints/.*|.*/log_\\d+-\\d+)");
            int callCount = replica.getFactoryCallCount();
            replica.setFactoryFailing(true);
            group.start(replica);
            TestGroup.waitUntil("repeated attempts", () -> replica.getFactoryCallCount() > callCount + 2);
            assertThat(files).isNotEmpty().allMatch(Files::exists);
            replica.setFactoryFailing(false);
            group.assertConverges();
        }
    }

    @Test
    void blockThatStaysUnreadableIsSetAsideUntilItIsReplaced() throws IOException {
        try (TestGroup group = startGroupWithCheckpoints()) {
            TestReplica replica = group.getReplicas().getFirst();
            Path quarantine = replica.getDirectory().resolve("quarantine");
            List<Boolean> hadQuarantine = new CopyOnWriteArrayList<>();
            replica.setFactoryListener(() -> hadQuarantine.add(Files.exists(quarantine)));
            for (int attempt : List.of(1, 2, 3)) {
                replica.getLog().restartStateMachine(new UnreadableHistoryException("block 7", new IOException()));
                TestGroup.waitUntil("a new state machine", () -> hadQuarantine.size() >= attempt);
                group.assertConverges();
            }
            assertThat(hadQuarantine).startsWith(false, false, true);
            TestGroup.waitUntil("the deletion of the quarantine", () -> Files.notExists(quarantine));
        }
    }

    @Test
    void quarantineStaysWhileAPeerHasLostDataToo() throws IOException {
        try (TestGroup group = startGroupWithCheckpoints()) {
            TestReplica intact = group.getReplicas().getFirst();
            intact.setIsolated(true);
            List<Path> files = new ArrayList<>();
            for (TestReplica replica : group.getOthers(intact)) {
                files.add(Files.createFile(
                        Files.createDirectory(replica.getDirectory().resolve("quarantine"))
                                .resolve("log_0-1.1")));
            }
            intact.setIsolated(false);
            await().during(Duration.ofSeconds(3)).until(() -> files.stream().allMatch(Files::exists));
        }
    }

    /** Returns once every replica has purged the start of its log. */
    private TestGroup startGroupWithCheckpoints() throws IOException {
        TestGroup group = new TestGroup(directory, TestGroup.SMALL_THRESHOLD_BYTES);
        group.assertConverges();
        for (TestReplica replica : group.getReplicas()) {
            do {
                group.commitCommands(8);
            } while (!replica.findFiles(".*/log_(0-\\d+|inprogress_0)").isEmpty());
        }
        return group;
    }

    private void cyclePower(TestGroup group) throws IOException {
        disks.forEach(FaultyDisk::cutPower);
        group.stopAll();
        for (FaultyDisk disk : disks) {
            disk.cancelFault();
            disk.restorePower();
        }
    }

    private void scheduleErrors(SplittableRandom random) {
        for (FaultyDisk disk : disks) {
            FileOperation failing = FileOperation.values()[random.nextInt(FileOperation.values().length)];
            disk.scheduleFault(
                    Fault.ERROR,
                    random.nextInt(25),
                    (operation, _) -> operation == failing || operation == FileOperation.SYNC);
        }
    }
}
