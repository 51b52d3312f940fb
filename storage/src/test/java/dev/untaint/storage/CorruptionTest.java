package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.protocol.environment.CorruptHistoryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    /** Either the open fails, or no read gives a wrong answer and the listener hears of the damage. */
    @ParameterizedTest
    @ValueSource(strings = {"*.data", "*.index", "history-manifest", "*.sst", "history-base-MANIFEST*"})
    void flippedBitIsDetectedBeforeItIsUsed(String glob) throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            HistoryPair.Snapshot snapshot = writeCheckpointWithBase(pair);
            for (int round = 0; round < 5; round++) {
                pair.close();
                pair.failures.clear();
                Path file = selectFile(snapshot.directory(), glob, pair.random);
                byte[] original = Files.readAllBytes(file);
                byte[] corrupted = original.clone();
                // The end of a table file has padding that RocksDB never reads.
                int byteCount = glob.equals("*.sst") ? corrupted.length / 2 : corrupted.length;
                corrupted[pair.random.nextInt(byteCount)] ^= (byte) (1 << pair.random.nextInt(Byte.SIZE));
                replaceFile(file, corrupted);
                assertDetected(pair, snapshot);
                replaceFile(file, original);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.data", "*.index", "history-manifest", "*.sst"})
    void truncatedOrMissingFileFailsTheOpen(String glob) throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 2, HistoryPair.SMALL_FILES)) {
            HistoryPair.Snapshot snapshot = writeCheckpointWithBase(pair);
            Path file = selectFile(snapshot.directory(), glob, pair.random);
            byte[] original = Files.readAllBytes(file);
            for (int length : new int[] {original.length - 1, original.length / 2, 0}) {
                replaceFile(file, Arrays.copyOf(original, length));
                assertThatThrownBy(() -> pair.reopen(snapshot)).isInstanceOf(IOException.class);
            }
            Files.delete(file);
            assertThatThrownBy(() -> pair.reopen(snapshot)).isInstanceOf(IOException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.data", "*.index", "*.sst"})
    void verificationOfACheckpointFindsAFlippedBit(String glob) throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 6, HistoryPair.SMALL_FILES)) {
            Path file = selectFile(writeCheckpointWithBase(pair).directory(), glob, pair.random);
            pair.close();
            HistoryCheckpoint.verifyFile(file);

            flipBit(file, 10);

            assertThatThrownBy(() -> HistoryCheckpoint.verifyFile(file)).isInstanceOf(CorruptHistoryException.class);
        }
    }

    @Test
    void scrubFindsDamageThatNobodyReads() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 3, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(100);
            HistoryPair.Snapshot snapshot = pair.writeCheckpoint(() -> {});
            Path file = selectFile(snapshot.directory(), "*.data", pair.random);
            byte[] bytes = Files.readAllBytes(file);
            bytes[0] ^= 1;
            replaceFile(file, bytes);
            pair.reopen(snapshot);
            await().atMost(TIMEOUT).until(() -> pair.failures.size() == 1);
            assertThat(pair.failures).hasOnlyElementsOfType(CorruptHistoryException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"*.data,1", "*.index,1", "*.data,2", "*.index,2"})
    void bitThatFlipsAfterItWasReadIsNeverServed(String glob, int formatVersion) throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 4, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(100);
            HistoryPair.Snapshot snapshot = pair.writeCheckpoint(() -> {});
            if (formatVersion == 1) {
                Version1Files.convertCheckpoint(snapshot.directory());
            }
            pair.reopen(snapshot);
            pair.assertEqualResponses();
            Path path = selectFile(snapshot.directory(), glob, pair.random);
            try (MappedFile file = MappedFile.open(path, _ -> {})) {
                Runnable read = () -> file.readBytes(0, file.getBodyBytes());
                for (int round = 0; round < 50; round++) {
                    long position = pair.random.nextLong(file.getFileBytes() - BlockLayout.FOOTER_BYTES);
                    runInNewThread(read);
                    flipBit(path, position);
                    assertThatThrownBy(() -> runInNewThread(read)).hasCauseInstanceOf(CorruptHistoryException.class);
                    flipBit(path, position);
                }
            }
        }
    }

    @Test
    void mergeGivesAFlippedBitNoNewChecksum() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 5, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(600);
            pair.writeCheckpoint(() -> {});
            pair.assertEqualResponses();
            List<DataFile> inputs = pair.actual.getVersion().getFiles(DataFile.class);
            flipBit(inputs.getFirst().getFile().getPath(), 40);
            Path output = Files.createDirectory(directory.resolve("merged"));

            try (ExecutorService merger = Executors.newSingleThreadExecutor()) {
                assertThatThrownBy(merger.submit(() -> new FileDirectory(output, _ -> {}).createDataFile(inputs))::get)
                        .hasCauseInstanceOf(CorruptHistoryException.class);
            }
            assertThat(output).isEmptyDirectory();
        }
    }

    @Test
    void bitThatFlipsWhileItsFileIsWrittenGetsNoValidChecksum() throws IOException {
        Path path = directory.resolve("file");
        try (FileOutput output = new FileOutput(path)) {
            output.write(0, new byte[10_000], 10_000);
            flipBit(path, 5_000);
            output.finish();
        }
        try (MappedFile file = MappedFile.open(path, _ -> {})) {
            assertThatThrownBy(() -> file.readBytes(0, 10_000)).isInstanceOf(CorruptHistoryException.class);
        }
    }

    /** The calling thread may have verified copies of the blocks, which it would use instead of the file. */
    private static void runInNewThread(Runnable task) {
        CompletableFuture.runAsync(task, Thread.ofPlatform()::start).join();
    }

    private static void flipBit(Path path, long position) throws IOException {
        byte[] content = Files.readAllBytes(path);
        content[(int) position] ^= 1;
        Files.write(path, content, StandardOpenOption.WRITE);
    }

    static HistoryPair.Snapshot writeCheckpointWithBase(HistoryPair pair) throws IOException {
        pair.appendRecords(600);
        pair.writeCheckpoint(() -> pair.expire(1));
        await().atMost(TIMEOUT).until(() -> pair.actual.getVersion().getFiles().isEmpty());
        pair.appendRecords(600);
        return pair.writeCheckpoint(() -> {});
    }

    private static void assertDetected(HistoryPair pair, HistoryPair.Snapshot snapshot) {
        try {
            pair.reopen(snapshot);
            pair.assertEqualResponses();
        } catch (IOException error) {
            assertThat(error).hasMessageContaining("cannot open the history");
            return;
        } catch (CorruptHistoryException error) {
            assertThat(error).hasMessageContaining("checksum");
        }
        await().atMost(TIMEOUT).until(() -> pair.failures.size() == 1);
        assertThat(pair.failures).hasOnlyElementsOfType(CorruptHistoryException.class);
    }

    private static Path selectFile(Path checkpoint, String glob, Random random) throws IOException {
        List<Path> files = new ArrayList<>();
        try (var paths = Files.newDirectoryStream(checkpoint, glob)) {
            paths.forEach(files::add);
        }
        Collections.sort(files);
        return files.get(random.nextInt(files.size()));
    }

    /** Writing in place would also change the other hard links. */
    private static void replaceFile(Path file, byte[] content) throws IOException {
        Files.delete(file);
        Files.write(file, content);
    }
}
