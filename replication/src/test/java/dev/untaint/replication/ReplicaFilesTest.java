package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.faults.FaultyDisk;
import dev.untaint.faults.FaultyDisk.Fault;
import dev.untaint.faults.FileOperation;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Injects a fault into each operation in turn of loading a replica's files, and of writing a checkpoint. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicaFilesTest {
    private static final int CHECKPOINT_INDEX = 6;
    private static final int LAST_INDEX = 15;

    private interface Scenario {
        void run(Replica replica) throws IOException;
    }

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource(names = {"ERROR", "POWER_LOSS"})
    void faultAtAStartLosesNothing(Fault fault) throws IOException {
        injectEverywhere(fault, _ -> {}, Replica::loadFiles, replica -> {
            assertThat(replica.loadFiles()).isEqualTo(LAST_INDEX);
            assertThat(replica.readState()).isEqualTo("state " + CHECKPOINT_INDEX);
            assertThat(replica.root.resolve("quarantine")).doesNotExist();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"ERROR", "POWER_LOSS"})
    void corruptSegmentAndItsSuccessorsAreSetAside(Fault fault) throws IOException {
        Set<ByteString> segments = new HashSet<>();
        Scenario corrupt = replica -> {
            TestReplica.flipBit(replica.getSegment("log_8-11"), 4_000);
            segments.addAll(
                    readFiles(List.of(replica.getSegment("log_8-11"), replica.getSegment("log_inprogress_12"))));
        };
        injectEverywhere(fault, corrupt, Replica::loadFiles, replica -> {
            assertThat(replica.loadFiles()).isEqualTo(8);
            assertThat(replica.log.getQuarantine().hasLostData()).isTrue();
            assertThat(readFiles(DurableFiles.listChildren(replica.root.resolve("quarantine"))))
                    .containsAll(segments);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"ERROR", "POWER_LOSS"})
    void checkpointThatAStartHasLoadedIsDurable(Fault fault) throws IOException {
        injectEverywhere(fault, _ -> {}, replica -> replica.writeCheckpoint(LAST_INDEX + 10), replica -> {
            long lastIndex = replica.loadFiles();
            assertThat(lastIndex).isGreaterThanOrEqualTo(replica.durableIndex);
            replica.disk.restorePower();
            assertThat(replica.loadFiles()).isEqualTo(lastIndex);
            assertThat(replica.readState())
                    .isEqualTo("state " + replica.checkpoints.getLastEntry().getIndex());
        });
    }

    @Test
    void foreignEntryInCheckpointsIsNeitherLoadedNorDeleted() throws IOException {
        Path foreignEntry = Files.createDirectories(directory.resolve("checkpoints/backup"));
        TermIndex lastEntry = TermIndex.valueOf(1, CHECKPOINT_INDEX);
        Path staged = directory.resolve("staged");
        Files.createDirectories(CheckpointStore.getStateDirectory(staged));
        new CheckpointStore(directory).publishCheckpoint(staged, new CheckpointManifest(lastEntry, List.of()));

        CheckpointStore restarted = new CheckpointStore(directory);
        restarted.loadNewest();

        assertThat(restarted.getLastEntry()).isEqualTo(lastEntry);
        assertThat(foreignEntry).isEmptyDirectory();
    }

    @Test
    void entryWhoseFsyncFailedIsDurableOnceAStartHasCountedIt() throws IOException {
        try (Replica replica = new Replica(directory, 0)) {
            replica.disk.scheduleFault(Fault.ERROR, 0, (operation, _) -> operation == FileOperation.SYNC);
            assertThatThrownBy(() -> replica.appendEntries("log_inprogress_12", 16, 17))
                    .isInstanceOf(IOException.class);
            assertThat(replica.loadFiles()).isEqualTo(17);
            replica.appendEntries("log_inprogress_12", 18, 19);
            replica.disk.restorePower();
            assertThat(replica.loadFiles()).isEqualTo(19);
        }
    }

    @Test
    void corruptionBeforeTheCheckpointCostsNoLaterEntry() throws IOException {
        try (Replica replica = new Replica(directory, 0)) {
            TestReplica.flipBit(replica.getSegment("log_2-3"), 100);
            assertThat(replica.loadFiles()).isEqualTo(LAST_INDEX);
            assertThat(replica.log.getQuarantine().hasLostData()).isFalse();
        }
    }

    @Test
    void logWithoutItsCheckpointIsSetAside() throws IOException {
        try (Replica replica = new Replica(directory, 0)) {
            DurableFiles.recreateDirectory(replica.root.resolve("checkpoints"));
            assertThat(replica.loadFiles()).isEqualTo(-1);
            assertThat(DurableFiles.listChildren(replica.root.resolve("quarantine")))
                    .hasSize(4);
        }
    }

    @Test
    void powerLossDuringAnAppendIsNoLossOfData() throws IOException {
        for (int seed = 0; seed < 30; seed++) {
            try (Replica replica = new Replica(directory, seed)) {
                replica.disk.scheduleFault(Fault.POWER_LOSS, 0, (operation, _) -> operation == FileOperation.SYNC);
                assertThatThrownBy(() -> replica.appendEntries("log_inprogress_12", 16, 20))
                        .isInstanceOf(IOException.class);
                replica.disk.restorePower();
                assertThat(replica.loadFiles()).isGreaterThanOrEqualTo(LAST_INDEX);
                assertThat(replica.log.getQuarantine().hasLostData()).isFalse();
            }
        }
    }

    private void injectEverywhere(Fault fault, Scenario preparation, Scenario action, Scenario check)
            throws IOException {
        for (int skippedCount = 0; ; skippedCount++) {
            try (Replica replica = new Replica(directory, skippedCount)) {
                preparation.run(replica);
                for (Path path : DurableFiles.findPaths(replica.root, _ -> true)) {
                    DurableFiles.syncPath(Files.isDirectory(path) ? path : Files.write(path, Files.readAllBytes(path)));
                }
                replica.disk.scheduleFault(fault, skippedCount, (_, _) -> true);
                Throwable failure = catchThrowable(() -> action.run(replica));
                if (replica.disk.cancelFault()) {
                    assertThat(failure).isNull();
                    assertThat(skippedCount).isGreaterThan(20);
                    return;
                }
                if (fault == Fault.POWER_LOSS) {
                    replica.disk.restorePower();
                }
                for (int round = 0; round < 2; round++) {
                    assertThatCode(() -> check.run(replica))
                            .as("after %s", replica.disk)
                            .doesNotThrowAnyException();
                    replica.disk.restorePower();
                }
            }
        }
    }

    private static List<ByteString> readFiles(List<Path> files) throws IOException {
        List<ByteString> contents = new ArrayList<>();
        for (Path file : files) {
            contents.add(ByteString.copyFrom(Files.readAllBytes(file)));
        }
        return contents;
    }

    /** The files of a stopped replica whose log has been purged before index 2. */
    private static final class Replica implements AutoCloseable {
        final Path root;
        final FaultyDisk disk;
        final LogFiles log;
        final CheckpointStore checkpoints;
        long durableIndex = LAST_INDEX;

        Replica(Path directory, int seed) throws IOException {
            root = directory.resolve("replica-" + seed);
            disk = FaultyDisk.mount(root, seed);
            List<InetSocketAddress> peers = Stream.of(1, 2, 3)
                    .map(port -> InetSocketAddress.createUnresolved("localhost", port))
                    .toList();
            log = new LogFiles(new ReplicaOptions(root, "cluster", "group", 0, peers, 0, 1 << 20));
            checkpoints = new CheckpointStore(root);
            log.writeTermWithSpentVote(1);
            appendEntries("log_2-3", 2, 3);
            appendEntries("log_4-7", 4, 7);
            appendEntries("log_8-11", 8, 11);
            appendEntries("log_inprogress_12", 12, LAST_INDEX);
            log.syncSegmentNames();
            writeCheckpoint(CHECKPOINT_INDEX);
        }

        /** Does what the supervisor does before it starts Ratis, and returns the last index. */
        long loadFiles() throws IOException {
            assertThat(log.readTerm()).isEqualTo(1);
            checkpoints.loadNewest();
            long lastIndex = log.repairLog(checkpoints.getLastEntry()).getIndex();
            log.writeTermWithSpentVote(1);
            return lastIndex;
        }

        void writeCheckpoint(long index) throws IOException {
            checkpoints.writeCheckpoint(
                    state -> Files.writeString(state.resolve("file"), "state " + index), TermIndex.valueOf(1, index));
            durableIndex = Math.max(durableIndex, index);
        }

        String readState() throws IOException {
            return Files.readString(checkpoints.getNewestStateDirectory().resolve("file"));
        }

        Path getSegment(String name) {
            return log.getOpenSegmentPath(0).resolveSibling(name);
        }

        void appendEntries(String segmentName, int firstIndex, int lastIndex) throws IOException {
            File file = getSegment(segmentName).toFile();
            var payload = StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(3_000)));
            try (var output = new SegmentedRaftLogOutputStream(
                    file, file.exists(), 1 << 20, 1 << 15, ByteBuffer.allocate(1 << 16))) {
                for (int index = firstIndex; index <= lastIndex; index++) {
                    output.write(LogEntryProto.newBuilder()
                            .setTerm(1)
                            .setIndex(index)
                            .setStateMachineLogEntry(payload)
                            .build());
                }
            }
        }

        @Override
        public void close() {
            disk.close();
        }
    }
}
