package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.faults.FaultyDisk;
import dev.untaint.faults.FaultyDisk.Fault;
import dev.untaint.faults.FileOperation;
import dev.untaint.protocol.environment.CorruptHistoryException;
import dev.untaint.protocol.environment.UnreadableHistoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On a failing disk the history answers correctly, or reports a failure; and only wrong bytes count as corruption. */
class FaultyDiskTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void faultGivesNoWrongAnswerAndLosesNoCheckpoint(Fault fault) throws IOException {
        SplittableRandom random = new SplittableRandom(fault.ordinal());
        for (int seed = 0; seed < Integer.getInteger("untaint.diskFaultSeeds", 8); seed++) {
            Path root = directory.resolve("disk-" + seed);
            try (FaultyDisk disk = FaultyDisk.mount(root, seed);
                    HistoryPair pair = new HistoryPair(root, seed, HistoryPair.SMALL_FILES)) {
                HistoryPair.Snapshot durable = syncCheckpoint(CorruptionTest.writeCheckpointWithBase(pair));
                disk.scheduleFault(fault, random.nextInt(random.nextBoolean() ? 40 : 400), (_, _) -> true);
                try {
                    pair.reopen(durable);
                    while (disk.hasPendingFault()) {
                        pair.appendRecords(400);
                        durable = syncCheckpoint(pair.writeCheckpoint(() -> {}));
                    }
                    pair.assertEqualResponses();
                } catch (IOException | UncheckedIOException | CorruptHistoryException error) {
                    pair.failures.add(error);
                }
                disk.cutPower();
                pair.close();
                disk.restorePower();
                try {
                    pair.reopen(durable);
                    pair.assertEqualResponses();
                } catch (IOException | CorruptHistoryException error) {
                    assertThat(error).as("after %s", disk).matches(FaultyDiskTest::isCorruption);
                    pair.failures.add(error);
                }
                assertThat(List.copyOf(pair.failures))
                        .as("after %s", disk)
                        .noneMatch(error -> fault != Fault.BIT_FLIP && isCorruption(error));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "READ", "MAP"})
    void errorAtTheOpenIsNoCorruption(FileOperation failing) throws IOException {
        Path root = directory.resolve("disk");
        try (FaultyDisk disk = FaultyDisk.mount(root, 1);
                HistoryPair pair = new HistoryPair(root, 1, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(100);
            HistoryPair.Snapshot snapshot = pair.writeCheckpoint(() -> {});
            pair.close();
            disk.scheduleFault(Fault.ERROR, 1, (operation, _) -> operation == failing);
            assertThatThrownBy(() -> pair.reopen(snapshot))
                    .isInstanceOf(IOException.class)
                    .matches(error -> !isCorruption(error));
            pair.reopen(snapshot);
            pair.assertEqualResponses();
        }
    }

    /** Reading a mapping beyond the end of its file raises SIGBUS, as an unreadable sector does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void busErrorIsReported(boolean readFails) throws IOException {
        Path path = directory.resolve("disk/file");
        List<Throwable> failures = new ArrayList<>();
        try (FaultyDisk disk = FaultyDisk.mount(path.getParent(), 1)) {
            try (FileOutput output = new FileOutput(path)) {
                output.write(0, new byte[1 << 20], 1 << 20);
                output.finish();
            }
            try (MappedFile file = MappedFile.open(path, failures::add)) {
                // Compiled code gets the signal in another way than the interpreter.
                IntStream.range(0, 200).forEach(_ -> file.readBytes(0, 1 << 20));
                Files.write(path, new byte[0]);
                disk.scheduleFault(Fault.ERROR, 0, (operation, _) -> readFails && operation == FileOperation.READ);
                Class<?> expected = readFails ? UnreadableHistoryException.class : CorruptHistoryException.class;
                assertThatThrownBy(() -> file.readBytes(0, 1 << 20))
                        .isInstanceOf(expected)
                        .isIn(failures);
            }
        }
    }

    @Test
    void baseStoreThatCannotFlushAsksToBeReplaced() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            HistoryPair.Snapshot snapshot = CorruptionTest.writeCheckpointWithBase(pair);
            // RocksDB writes from native code, so the names of its next table files are taken instead.
            for (int number = 0; number < 100; number++) {
                Path file = pair.getWorkingDirectory().resolve("history-base/%06d.sst".formatted(number));
                if (Files.notExists(file)) {
                    Files.createDirectory(file);
                }
            }
            pair.expire(1);
            await().atMost(TIMEOUT)
                    .until(() -> pair.actual.getVersion().getFiles().isEmpty());
            assertThatThrownBy(() -> pair.writeCheckpoint(() -> {})).isInstanceOf(IOException.class);
            assertThat(pair.failures).hasSize(1).noneMatch(FaultyDiskTest::isCorruption);
            pair.reopen(snapshot);
            pair.assertEqualResponses();
        }
    }

    private static boolean isCorruption(Throwable error) {
        return error instanceof CorruptHistoryException || error.getCause() instanceof CorruptHistoryException;
    }

    /** Does what the replica does with a checkpoint's directory. */
    private static HistoryPair.Snapshot syncCheckpoint(HistoryPair.Snapshot snapshot) throws IOException {
        try (Stream<Path> files = Files.walk(snapshot.directory())) {
            for (Path path : Stream.concat(files, Stream.of(snapshot.directory().getParent()))
                    .toList()) {
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(true);
                }
            }
        }
        return snapshot;
    }
}
