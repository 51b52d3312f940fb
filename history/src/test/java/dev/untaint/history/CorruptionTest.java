package dev.untaint.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.core.history.CorruptHistoryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
                pair.corruptions.clear();
                Path file = selectFile(snapshot.directory(), glob, pair.random);
                byte[] original = Files.readAllBytes(file);
                byte[] damaged = original.clone();
                // The end of a table file has padding that RocksDB never reads.
                int byteCount = glob.equals("*.sst") ? damaged.length / 2 : damaged.length;
                damaged[pair.random.nextInt(byteCount)] ^= (byte) (1 << pair.random.nextInt(Byte.SIZE));
                replaceFile(file, damaged);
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
            await().atMost(TIMEOUT).until(() -> pair.corruptions.size() == 1);
        }
    }

    private static HistoryPair.Snapshot writeCheckpointWithBase(HistoryPair pair) throws IOException {
        pair.appendRecords(600);
        pair.writeCheckpoint(() -> pair.expire(1));
        await().atMost(TIMEOUT).until(() -> pair.actual.getVersion().getFiles().isEmpty());
        pair.appendRecords(600);
        return pair.writeCheckpoint(() -> {});
    }

    private static void assertDetected(HistoryPair pair, HistoryPair.Snapshot snapshot) {
        try {
            pair.reopen(snapshot);
            pair.assertEqualAnswers();
        } catch (IOException error) {
            assertThat(error).hasMessageContaining("cannot open the history");
            return;
        } catch (CorruptHistoryException error) {
            assertThat(error).hasMessageContaining("checksum");
        }
        await().atMost(TIMEOUT).until(() -> pair.corruptions.size() == 1);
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
