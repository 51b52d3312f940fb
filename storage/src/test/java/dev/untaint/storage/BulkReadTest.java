package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.untaint.analysis.history.ExtentCache;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.TimelineCache;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.environment.CorruptHistoryException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a run that the page cache does not have. Step {@code index} uses the key {@code index % KEY_COUNT}. */
class BulkReadTest {
    private static final int KEY_COUNT = 3_000;
    private static final int STEP_COUNT = 4 * KEY_COUNT;
    private static final int PAGE_BYTES = 4096;
    private static final String FIELD = "total";

    @TempDir
    Path directory;

    private SegmentHistory history;
    private Path checkpoint;
    private int stepCount;

    @BeforeEach
    void writeHistory() throws Exception {
        System.setProperty(DirectReads.MIN_FILE_BYTES_PROPERTY, "0");
        System.setProperty(Scrubber.DELAY_PROPERTY, "3600"); // It would fill the page cache.
        history = openHistory(null);
        appendSteps(STEP_COUNT);
        checkpoint = sealAll();
    }

    @AfterEach
    void closeHistory() {
        System.clearProperty(DirectReads.MIN_FILE_BYTES_PROPERTY);
        System.clearProperty(Scrubber.DELAY_PROPERTY);
        history.close();
    }

    @Test
    void findsTheRowsOfDenseAndSparseBatches() throws IOException {
        reopenCold(-1);
        for (int interval : new int[] {1_999, 13, 1, 997}) {
            long[] ids = listRequestIds(0, interval);
            assertThat(findRowIds(ids)).isEqualTo(ids);
        }
    }

    @Test
    void prefetchMovesThePartitionsToTheRangeCache() throws Exception {
        reopenCold(-1);
        long[] ids = listRequestIds(0, 1);
        WritePartition partition = getLastPartition();
        List<IndexRun> runs = List.of(getLargestRun());
        assertThat(ColumnPrefetcher.startReads(runs, ids[0], ids[ids.length - 1], 0))
                .isEmpty();
        for (Thread thread : ColumnPrefetcher.startReads(runs, ids[0], ids[ids.length - 1], ids.length)) {
            thread.join();
        }

        // One lookup is direct only in a cached range.
        assertThat(getLargestColumns().file.selectReadMode(partition.position(), partition.getEndPosition(), 1))
                .isEqualTo(DirectReads.Mode.DIRECT);
        assertThat(findRowIds(ids)).isEqualTo(ids);
    }

    @Test
    void reportsACorruptBlockOfADirectRead() throws IOException {
        reopenCold(BlockLayout.CURRENT.getBlockPosition(
                (getLastPartition().position() >>> BlockLayout.CURRENT.blockShift()) + 1));
        assertThatThrownBy(() -> findRowIds(listRequestIds(0, 1))).isInstanceOf(CorruptHistoryException.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 200_000, Long.MAX_VALUE})
    void cacheOfAnyCapacityFindsAllEventsInOldAndNewRuns(long capacityBytes) throws Exception {
        reopenCold(-1);
        HistoryReader reader = history.createReader();
        TimelineCache cache = reader.createTimelineCache(capacityBytes);
        reader.useTimelineCache(cache);
        LongArrayList terms =
                LongArrayList.toList(IntStream.rangeClosed(0, KEY_COUNT).mapToLong(BulkReadTest::computeTerm));
        cache.loadTimelines(terms, new LongArrayList(new long[terms.size()]), false);
        appendSteps(KEY_COUNT);
        sealAll();

        for (int key = 0; key < KEY_COUNT; key++) {
            assertThat(findEventIds(reader, computeTerm(key))).isEqualTo(listRequestIds(key, KEY_COUNT));
        }
        assertThat(findEventIds(reader, computeTerm(KEY_COUNT))).isEmpty();
    }

    @Test
    void findsTheNextWriteAfterManyReads() throws Exception {
        long fromOffset = history.getEndOffset();
        IntStream.range(0, 3_000).forEach(_ -> appendStep(0, new Op.Get(FIELD, 1)));
        long writeOffset = history.getEndOffset();
        appendStep(0, new Op.Add(FIELD, Value.ABSENT, 1));
        IntStream.range(0, 3_000).forEach(_ -> appendStep(0, new Op.Get(FIELD, 1)));
        HistoryReader reader = history.createReader();
        for (int round = 0; round < 2; round++) {
            assertThat(reader.findNextWrite(computeTerm(0), fromOffset, Long.MAX_VALUE))
                    .isEqualTo(writeOffset);
            assertThat(reader.findNextWrite(computeTerm(0), fromOffset, writeOffset - 1))
                    .isEqualTo(writeOffset - 1);
            assertThat(reader.findNextWrite(computeTerm(0), writeOffset + 1, Long.MAX_VALUE))
                    .isEqualTo(Long.MAX_VALUE);
            sealAll();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 100})
    void extentCacheOfAnyCapacityReturnsAllRecordsInAnyOrder(int extentCount) throws IOException {
        LongArrayList offsets = listRecordOffsets();
        reopenDataCold(-1);
        HistoryReader reader = history.createReader();
        long capacityBytes = extentCount * (SegmentExtentCache.EXTENT_BYTES * 9L / 8);
        ExtentCache cache = reader.createExtentCache(capacityBytes);
        reader.useExtentCache(cache);

        for (int count = 0; count < STEP_COUNT; count++) {
            int index = count < STEP_COUNT / 2 ? 2 * count : count * 7_919 % STEP_COUNT;
            RecordView record = Objects.requireNonNull(reader.read(offsets.getLong(index)));
            assertThat(record.getRequestId()).isEqualTo(createRequestId(index));
        }
        assertThat(cache.getAllocatedBytes()).isBetween(Math.min(1, capacityBytes), capacityBytes);
    }

    @Test
    void reportsACorruptBlockOfAnExtent() throws IOException {
        LongArrayList offsets = listRecordOffsets();
        reopenDataCold(getLargestDataFile().getBodyBytes() / 2);
        HistoryReader reader = history.createReader();
        reader.useExtentCache(reader.createExtentCache(Integer.MAX_VALUE));
        assertThatThrownBy(() -> offsets.forEach((long offset) -> reader.read(offset)))
                .isInstanceOf(CorruptHistoryException.class);
    }

    private LongArrayList listRecordOffsets() {
        LongArrayList offsets = new LongArrayList();
        history.createReader().findRecords(0, Long.MAX_VALUE, Integer.MAX_VALUE, offsets);
        return offsets;
    }

    private void reopenDataCold(long corruptPosition) throws IOException {
        reopenWithout(getLargestDataFile(), corruptPosition);
        MappedFile file = getLargestDataFile();
        assumeTrue(
                file.selectReadMode(0, file.getBodyBytes(), STEP_COUNT) != DirectReads.Mode.RESIDENT,
                "the temporary directory is in memory");
    }

    private MappedFile getLargestDataFile() {
        return history.getVersion().getFiles(DataFile.class).stream()
                .map(DataFile::getFile)
                .max(Comparator.comparingLong(MappedFile::getFileBytes))
                .orElseThrow();
    }

    private SegmentHistory openHistory(@Nullable Path source) throws IOException {
        return SegmentHistory.open(
                Files.createTempDirectory(directory, "work"), source, () -> RandomRecords.TOPOLOGY, true, _ -> {});
    }

    /** A direct write evicts the pages that it replaces. A {@code corruptPosition} of -1 changes no byte. */
    private void reopenWithout(MappedFile evicted, long corruptPosition) throws IOException {
        Path file = checkpoint.resolve(evicted.getPath().getFileName());
        history.close();
        try (Arena arena = Arena.ofConfined();
                FileChannel channel =
                        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE, DirectIo.OPTION)) {
            ByteBuffer content =
                    arena.allocate(channel.size() & -PAGE_BYTES, PAGE_BYTES).asByteBuffer();
            channel.read(content, 0);
            if (corruptPosition >= 0) {
                content.put((int) corruptPosition, (byte) ~content.get((int) corruptPosition));
            }
            channel.write(content.flip(), 0);
        }
        history = openHistory(checkpoint);
    }

    private void reopenCold(long corruptPosition) throws IOException {
        reopenWithout(getLargestColumns().file, corruptPosition);
        WritePartition partition = getLastPartition();
        var mode =
                getLargestColumns().file.selectReadMode(partition.position(), partition.getEndPosition(), STEP_COUNT);
        assumeTrue(mode != DirectReads.Mode.RESIDENT, "the temporary directory is in memory");
        assertThat(mode).isEqualTo(DirectReads.Mode.DIRECT);
    }

    private Columns getLargestColumns() {
        return Objects.requireNonNull(getLargestRun().getColumns());
    }

    private IndexRun getLargestRun() {
        return history.getVersion().getIndexRuns().stream()
                .max(Comparator.comparingLong(run -> run.getFile().getFileBytes()))
                .orElseThrow();
    }

    private WritePartition getLastPartition() {
        return List.of(getLargestColumns().getSteps(StepColumn.WRITES).partitions())
                .getLast();
    }

    private long[] findRowIds(long[] requestIds) {
        LongArrayList ids = new LongArrayList();
        WriteCursor steps = history.createReader().findWrites(requestIds, 0, Long.MAX_VALUE);
        for (RecordView step; (step = steps.readNext()) != null; ) {
            ids.add(step.getRequestId());
        }
        return ids.toLongArray();
    }

    private static long[] findEventIds(HistoryReader reader, long term) {
        LongArrayList ids = new LongArrayList();
        reader.visitOffsets(
                Index.FIELD,
                term,
                false,
                0,
                Long.MAX_VALUE,
                offset -> ids.add(
                        Objects.requireNonNull(reader.readEvent(term, offset)).getRequestId()));
        return ids.toLongArray();
    }

    /** Returns a checkpoint that needs no merge. */
    private Path sealAll() throws IOException, InterruptedException {
        history.captureCheckpoint().writeTo(Files.createTempDirectory(directory, "checkpoint"));
        history.waitUntilSettled();
        Path settled = Files.createTempDirectory(directory, "checkpoint");
        history.captureCheckpoint().writeTo(settled);
        return settled;
    }

    private void appendSteps(int count) {
        IntStream.range(0, count).forEach(_ -> appendStep(stepCount % KEY_COUNT, new Op.Add(FIELD, Value.ABSENT, 1)));
    }

    private void appendStep(int key, Op op) {
        long requestId = createRequestId(stepCount++);
        long timeMillis = Ids.getTimeMillis(requestId);
        var step = new StreamRecord.Step(
                new RequestInfo(requestId, Ids.NONE, "ann", TraceId.NONE),
                "1",
                createKey(key),
                "count",
                timeMillis,
                0,
                List.of(op),
                null,
                0,
                null,
                Timestamps.createFirst(timeMillis),
                StepDetails.NONE);
        history.append(0, stepCount, RandomRecords.encodeRecords(List.of(step)), timeMillis);
    }

    private long[] listRequestIds(int firstIndex, int interval) {
        return IntStream.iterate(firstIndex, index -> index < stepCount, index -> index + interval)
                .mapToLong(BulkReadTest::createRequestId)
                .toArray();
    }

    private static long createRequestId(int index) {
        return Ids.create(Ids.START_MILLIS + 1_000 + index, 1, false, 0);
    }

    /** Long keys fill several partitions. */
    private static String createKey(int key) {
        return "k".repeat(500) + key;
    }

    private static long computeTerm(int key) {
        return Terms.ofField("ledger", createKey(key), FIELD);
    }
}
