package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentHistoryTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void answersLikeTheModelThroughCheckpointsExpiryAndReopening(long seed) throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, seed, HistoryPair.SMALL_FILES)) {
            Random random = pair.random;
            HistoryPair.Snapshot snapshot = pair.writeCheckpoint(() -> {});
            for (int round = 0; round < 16; round++) {
                Runnable change = () -> {
                    pair.appendRecords(random.nextInt(random.nextBoolean() ? 2_500 : 20));
                    pair.expire(random.nextInt(3) == 0 ? random.nextDouble() : 0);
                };
                switch (random.nextInt(6)) {
                    case 0, 1 -> snapshot = pair.writeCheckpoint(change);
                    case 2 -> pair.reopen(snapshot);
                    default -> change.run();
                }
                pair.assertEqualResponses();
            }
            assertThat(pair.failures).isEmpty();
        }
    }

    @Test
    void mergesKeepTheNumberOfFilesLogarithmic() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(30_000);
            pair.writeCheckpoint(() -> {});
            assertThat(pair.actual.getEndOffset()).isGreaterThan(80L * HistoryPair.SMALL_FILES.maxMemTableBytes());
            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThat(pair.actual.getVersion().getFiles(IndexRun.class)).hasSizeLessThan(16);
                assertThat(pair.actual.getVersion().getFiles(DataFile.class)).hasSizeLessThan(60);
            });
            pair.assertEqualResponses();
        }
    }

    @Test
    void mergedDataFilesDoNotDependOnCheckpoints() throws IOException {
        try (HistoryPair first = new HistoryPair(directory.resolve("first"), 1, HistoryPair.SMALL_FILES);
                HistoryPair second = new HistoryPair(directory.resolve("second"), 1, HistoryPair.SMALL_FILES)) {
            for (int round = 0; round < 5; round++) {
                first.appendRecords(2_000);
                second.appendRecords(2_000);
                second.reopen(second.writeCheckpoint(() -> {}));
            }
            long rangeBytes = AlignedMergePolicy.create(HistoryPair.SMALL_FILES.maxMemTableBytes())
                    .smallRangeBytes();
            List<Path> paths = Stream.of(first, second)
                    .map(pair -> await().atMost(TIMEOUT)
                            .until(
                                    () -> pair.actual.getVersion().getFiles(DataFile.class),
                                    files ->
                                            !files.isEmpty() && files.getFirst().getEndOffset() >= rangeBytes))
                    .map(files -> files.getFirst().getFile().getPath())
                    .toList();
            assertThat(paths.getFirst()).hasSameBinaryContentAs(paths.getLast());
        }
    }

    @Test
    void returningReplicaLacksOnlyTheFilesOfTheRangesThatItHasMissed() throws IOException, InterruptedException {
        try (HistoryPair leader = new HistoryPair(directory.resolve("leader"), 1, HistoryPair.SMALL_FILES);
                HistoryPair replica = new HistoryPair(directory.resolve("replica"), 1, HistoryPair.SMALL_FILES)) {
            for (int round = 0; round < 10; round++) {
                leader.appendRecords(3_000);
                replica.appendRecords(3_000);
                replica.actual.waitUntilSettled();
                replica.reopen(replica.writeCheckpoint(() -> {}));
            }
            leader.appendRecords(3_000);
            leader.appendRecords(3_000);

            Set<ByteBuffer> replicaFiles = readMergedFiles(replica);
            Set<ByteBuffer> missingFiles = readMergedFiles(leader);
            long missedBytes = sumBytes(missingFiles) - sumBytes(replicaFiles);
            missingFiles.removeAll(replicaFiles);
            assertThat(sumBytes(missingFiles)).isBetween(missedBytes, 2 * missedBytes);
        }
    }

    /** For another size of ranges, the runs of this history are as unaligned as those of an earlier release. */
    @Test
    void largeUnalignedRunIsMergedOnlyIfThatEnlargesIt() throws IOException, InterruptedException {
        try (HistoryPair pair = new HistoryPair(directory, 1, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(30_000);
            pair.actual.waitUntilSettled();
            List<IndexRun> runs = pair.actual.getVersion().getIndexRuns();
            for (int memTableBytes = 100; memTableBytes < 3_000; memTableBytes++) {
                IndexMergePolicy policy = IndexMergePolicy.create(memTableBytes);
                List<IndexRun> inputs = policy.selectInputs(runs, _ -> true, Long.MAX_VALUE);
                long smallRangeBytes = policy.completeRanges().smallRangeBytes();
                for (IndexRun input : inputs) {
                    if (inputs.getLast().getEndOffset() % (4 * smallRangeBytes) >= smallRangeBytes
                            && input.getEndOffset() - input.getStartOffset() > 2 * smallRangeBytes) {
                        assertThat(MergePolicy.sumBytes(inputs))
                                .isGreaterThan(3 * MergePolicy.sumBytes(List.of(input)));
                    }
                }
            }
        }
    }

    private static Set<ByteBuffer> readMergedFiles(HistoryPair pair) throws IOException, InterruptedException {
        pair.writeCheckpoint(() -> {});
        pair.actual.waitUntilSettled();
        Set<ByteBuffer> contents = new HashSet<>();
        for (HistoryFile file : pair.actual.getVersion().getFiles()) {
            contents.add(ByteBuffer.wrap(Files.readAllBytes(file.getFile().getPath())));
        }
        return contents;
    }

    private static long sumBytes(Set<ByteBuffer> contents) {
        return contents.stream().mapToLong(ByteBuffer::capacity).sum();
    }

    @Test
    void expiryDeletesEveryFileAndKeepsTheStores() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 2, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(5_000);
            Map<String, String> store = HistoryPair.rebuildStore(pair.actual, 0, 10_000);
            pair.writeCheckpoint(() -> pair.expire(1));
            await().atMost(TIMEOUT)
                    .until(() -> pair.actual.getVersion().getFiles().isEmpty());
            pair.reopen(pair.writeCheckpoint(() -> {}));

            assertThat(pair.getWorkingDirectory()).isDirectoryNotContaining("glob:**.{data,index}");
            assertThat(pair.actual.fetch(0, 0, null, 10_000)).isInstanceOf(StreamPage.Base.class);
            assertThat(HistoryPair.rebuildStore(pair.actual, 0, 10_000)).isEqualTo(store);
            pair.appendRecords(1_000);
            pair.assertEqualResponses();
        }
    }

    @Test
    void checkpointExcludesWhatExpiresAfterItsCapture() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 3, HistoryPair.SMALL_FILES)) {
            pair.appendRecords(2_000);
            pair.reopen(pair.writeCheckpoint(() -> {
                pair.appendRecords(8_000);
                pair.expire(0.9);
                await().pollDelay(Duration.ofMillis(600)).atMost(TIMEOUT).until(() -> pair.actual.getError() == null);
            }));
            pair.assertEqualResponses();
        }
    }

    @Test
    void readersSeeEveryRecordWhileFilesAreSealedMergedAndDeleted() throws Exception {
        try (HistoryPair pair = new HistoryPair(directory, 4, HistoryPair.SMALL_FILES);
                ExecutorService executor = Executors.newFixedThreadPool(2)) {
            AtomicBoolean stopped = new AtomicBoolean();
            List<CompletableFuture<Void>> readers = Stream.generate(() -> CompletableFuture.runAsync(
                            () -> {
                                while (!stopped.get()) {
                                    assertLookupEqualsScan(pair.actual);
                                }
                            },
                            executor))
                    .limit(2)
                    .toList();
            try {
                for (int round = 0; round < 25; round++) {
                    pair.appendRecords(1_500);
                    pair.expire(round % 5 == 4 ? 0.7 : 0);
                    pair.assertEqualStores();
                }
            } finally {
                stopped.set(true);
            }
            readers.forEach(CompletableFuture::join);
        }
    }

    @Test
    void failingDiskIsReportedUntilItRecovers() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 5, HistoryPair.SMALL_FILES)) {
            Files.delete(pair.getWorkingDirectory());
            pair.appendRecords(500);
            assertThatThrownBy(() -> pair.writeCheckpoint(() -> {})).isInstanceOf(IOException.class);
            assertThat(pair.actual.getError()).contains("cannot be written");
            pair.assertEqualResponses();

            Files.createDirectory(pair.getWorkingDirectory());
            await().atMost(TIMEOUT).until(() -> pair.actual.getError() == null);
            pair.reopen(pair.writeCheckpoint(() -> {}));
            pair.assertEqualResponses();
        }
    }

    @Test
    void appendFailsAtTheMemoryLimitIfTheDiskFails() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 6, HistoryPair.SMALL_FILES)) {
            Files.delete(pair.getWorkingDirectory());
            assertThatThrownBy(() -> pair.appendRecords(10_000)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void fetchWorksWithoutIndexes() throws IOException {
        try (HistoryPair pair = new HistoryPair(directory, 7, new HistoryOptions(false, 40_000, Duration.ZERO))) {
            pair.appendRecords(4_000);
            pair.expire(0.5);
            pair.reopen(pair.writeCheckpoint(() -> {}));
            pair.assertEqualStores();
            assertThat(findHotKeyOffsets(pair.actual, Long.MAX_VALUE)).isEmpty();
        }
    }

    private static List<Long> findHotKeyOffsets(History history, long toOffset) {
        List<Long> offsets = new ArrayList<>();
        history.find(Index.KEY, Terms.ofKey("order", "hot"), 0, toOffset, stored -> offsets.add(stored.offset()));
        return offsets;
    }

    private static void assertLookupEqualsScan(History history) {
        long endOffset = history.getEndOffset();
        List<Long> found = findHotKeyOffsets(history, endOffset);
        List<Long> scanned = new ArrayList<>();
        history.scan(0, endOffset, stored -> {
            String key = switch (stored.record()) {
                case StreamRecord.Step step -> step.key();
                case StreamRecord.Compensated compensated -> compensated.key();
                default -> "";
            };
            return stored.shardId() != 300 || !key.equals("hot") || scanned.add(stored.offset());
        });
        long startOffset = history.getStartOffset();
        found.removeIf(offset -> offset < startOffset);
        scanned.removeIf(offset -> offset < startOffset);
        assertThat(found).isEqualTo(scanned);
    }
}
