package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.FieldVersions;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.OwnedHistory;
import dev.untaint.analysis.history.SummaryConsumer;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Long timelines, which {@link RandomRecords} does not have. */
class TimelineTest {
    private static final String KEY = "platform";
    private static final String FIELD = "fees";
    private static final long TERM = Terms.ofField("ledger", KEY, FIELD);
    private static final int COPY_ID = NodeIds.MAX_SHARDS;

    @TempDir
    Path directory;

    private final Random random = new Random(1);
    private final Map<Integer, Long> endPositions = new TreeMap<>();
    private final LongArrayList requestIds = new LongArrayList();
    /** The counter's value after each step. A step's timestamp is its index plus 1. */
    private final LongArrayList values = new LongArrayList();

    private SegmentHistory history;

    @BeforeEach
    void openHistory() throws IOException {
        history = SegmentHistory.open(
                directory.resolve("work"),
                null,
                () -> RandomRecords.TOPOLOGY,
                HistoryPair.SMALL_FILES,
                FileRepairer.NONE,
                _ -> {});
    }

    @AfterEach
    void closeHistory() {
        history.close();
    }

    @Test
    void anyRangeOfACounterTakesFewSummariesAndNoEvents() throws Exception {
        appendCounterSteps(0, 40_000);
        sealAll();
        for (int round = 0; round < 20; round++) {
            long fromOffset = random.nextLong(history.getEndOffset());
            long toOffset = round % 2 == 0 ? Long.MAX_VALUE : random.nextLong(fromOffset, history.getEndOffset());
            List<CounterSummary> summaries = new ArrayList<>();
            LongArrayList offsets = new LongArrayList();
            history.createReader()
                    .summarizeField(TERM, fromOffset, toOffset, 10, offsets, (_, _, summary) -> summaries.add(summary));
            assertThat(offsets.toLongArray()).isEmpty();
            assertThat(summaries).hasSizeLessThan(150);
            assertThat(assertSummaryEqualsRecords(history, fromOffset, toOffset))
                    .isNotEqualTo("no counter");
        }
    }

    @Test
    void noSummaryCoversAGet() throws Exception {
        appendCounterSteps(0, 3_000);
        long getOffset = history.getEndOffset();
        appendStep(0, KEY, new Op.Get(FIELD, 1));
        appendCounterSteps(0, 3_000);
        sealAll();
        assertThat(assertSummaryEqualsRecords(history, 0, Long.MAX_VALUE)).isEqualTo("no counter");
        assertThat(assertSummaryEqualsRecords(history, getOffset, getOffset + 1))
                .isEqualTo("no counter");
        assertThat(assertSummaryEqualsRecords(history, 0, getOffset)).isNotEqualTo("no counter");
        assertThat(assertSummaryEqualsRecords(history, getOffset + 1, Long.MAX_VALUE))
                .isNotEqualTo("no counter");
    }

    @Test
    void hiddenStreamsAndExpiredRecordsAreInNoAnswer() throws Exception {
        history.registerStream(COPY_ID, "ledger");
        appendCounterSteps(0, 3_000);
        appendCounterSteps(COPY_ID, 2_000);
        long expiredOffset = history.getEndOffset();
        appendCounterSteps(COPY_ID, 1_000);
        sealAll();
        var copy = new StoredStream(0, COPY_ID, 1, 0, 1_501, 0);
        History owned = new OwnedHistory(history, RandomRecords.TOPOLOGY, List.of(copy), _ -> true);

        assertVisibleStepCount(owned, 1_500);
        history.expire(expiredOffset);
        assertVisibleStepCount(owned, 1_000);
    }

    @Test
    void anOwnedHistoryWidensTheFirstSummaryWithVisibleEventsOnly() throws Exception {
        history.registerStream(COPY_ID, "ledger");
        appendCounterSteps(COPY_ID, 1_500);
        long firstVisibleOffset = history.getEndOffset();
        appendCounterSteps(COPY_ID, 1_000);
        long laterOffset = history.getEndOffset();
        appendCounterSteps(COPY_ID, 500);
        sealAll();
        var copy = new StoredStream(0, COPY_ID, 1, 0, 1_501, 0);
        History owned = new OwnedHistory(history, RandomRecords.TOPOLOGY, List.of(copy), _ -> true);

        assertThat(findWidenedStartOffset(owned, laterOffset))
                .isEqualTo(findWidenedStartOffset(history, laterOffset))
                .isBetween(firstVisibleOffset, laterOffset - 1);
        assertThat(findWidenedStartOffset(history, firstVisibleOffset)).isLessThan(firstVisibleOffset);
        assertThat(findWidenedStartOffset(owned, firstVisibleOffset)).isEqualTo(firstVisibleOffset);
    }

    private static long findWidenedStartOffset(History source, long fromOffset) {
        CounterSummary total = new CounterSummary();
        var consumer = new SummaryConsumer() {
            @Override
            public boolean acceptSummary(ByteSlice key, ByteSlice field, CounterSummary summary) {
                total.addAll(summary);
                return true;
            }

            @Override
            public boolean acceptsEarlierEvents() {
                return true;
            }
        };
        source.createReader().summarizeField(TERM, fromOffset, Long.MAX_VALUE, 1_000, new LongArrayList(), consumer);
        return total.getFirstOffset();
    }

    @Test
    void fieldsWithCollidingTermsKeepTheirOwnEventsAndSummaries() throws Exception {
        List<String> keys = findCollidingKeys();
        for (int index = 0; index < 3_000; index++) {
            String key = keys.get(index < 2_900 ? index / 1_450 : index % 2);
            appendStep(0, key, new Op.Add(FIELD, new Value.Int(index), 1));
        }
        sealAll();
        long term = Terms.ofField("ledger", keys.getFirst(), FIELD);
        Map<String, Long> addCounts = new TreeMap<>();
        HistoryReader reader = history.createReader();
        LongArrayList offsets = new LongArrayList();
        reader.summarizeField(
                term,
                0,
                Long.MAX_VALUE,
                1_000,
                offsets,
                (key, _, summary) -> addCounts.merge(key.toString(), summary.addCount, Long::sum) > 0);
        for (long offset : offsets) {
            addCounts.merge(
                    Objects.requireNonNull(reader.readEvent(term, offset))
                            .getKey()
                            .toString(),
                    1L,
                    Long::sum);
        }

        assertThat(addCounts).isEqualTo(Map.of(keys.get(0), 1_500L, keys.get(1), 1_500L));
        assertThat(ColumnResponses.listEvents(history, term, FIELD, 0, Long.MAX_VALUE))
                .hasSize(3_000);
        assertThat(getValue(createVersions(keys.getFirst()).findVersionBefore(Long.MAX_VALUE)))
                .isEqualTo(2_999);
    }

    @Test
    void findsTheValueAtAnyTimestamp() throws Exception {
        appendCounterSteps(0, 5_000);
        IntStream.range(0, 3_000)
                .forEach(_ -> appendStep(0, KEY, new Op.Get(FIELD, 1), new Op.Add("other", Value.ABSENT, 1)));
        appendCounterSteps(0, 2_000);
        sealAll();
        appendCounterSteps(0, 300);
        FieldVersions versions = createVersions(KEY);

        assertThat(versions.findVersionAt(0, createTimestamp(0))).isNull();
        assertThat(getValue(versions.findVersionAt(1, 0))).isEqualTo(values.topLong());
        for (int index = 0; index < values.size(); index += 1 + random.nextInt(50)) {
            assertThat(getValue(versions.findVersionAt(0, createTimestamp(index + 1))))
                    .isEqualTo(values.getLong(index));
        }
    }

    @Test
    void columnsAnswerWithoutTheDataFiles() throws Exception {
        appendCounterSteps(0, 5_000);
        sealAll();
        history.getVersion().getFiles(DataFile.class).forEach(file -> overwriteWithZeros(file.getFile()));
        HistoryReader reader = history.createReader();
        LongArrayList eventIds = new LongArrayList();
        reader.prefetchTimelines(LongArrayList.of(TERM), LongArrayList.of(100), false);
        reader.visitOffsets(
                Index.FIELD,
                TERM,
                false,
                0,
                Long.MAX_VALUE,
                offset -> eventIds.add(
                        Objects.requireNonNull(reader.readEvent(TERM, offset)).getRequestId()));

        assertThat(eventIds.toLongArray()).isEqualTo(requestIds.toLongArray());
        assertThat(readRequestIds(findAllWrites(history), Integer.MAX_VALUE).toLongArray())
                .isEqualTo(requestIds.toLongArray());
    }

    @Test
    void writeCursorContinuesAfterItsRunIsMerged() throws Exception {
        appendCounterSteps(0, 2_000);
        sealAll();
        long[] expectedIds = requestIds.toLongArray();
        MappedFile firstFile = history.getVersion().getIndexRuns().getFirst().getFile();
        WriteCursor steps = findAllWrites(history);
        // Another thread reads first, so that this one has no copies of the file's blocks.
        LongArrayList foundIds = CompletableFuture.supplyAsync(
                        () -> readRequestIds(steps, 20), Thread.ofPlatform()::start)
                .join();
        while (firstFile.isOpen() && requestIds.size() < 200_000) {
            appendCounterSteps(0, 2_000);
            sealAll();
        }
        assertThat(firstFile.isOpen()).isFalse();

        foundIds.addAll(readRequestIds(steps, Integer.MAX_VALUE));
        assertThat(foundIds.toLongArray()).isEqualTo(expectedIds);
    }

    @Test
    void findsEveryRowAndTimelineOfARunWithSeveralPartitions() throws Exception {
        history.close();
        history = SegmentHistory.open(directory.resolve("large"), null, () -> RandomRecords.TOPOLOGY, true, _ -> {});
        String prefix = "k".repeat(200);
        long longRequestId = createRequestId(4_000) + 1;
        for (int index = 0; index < 12_000; index++) {
            appendStep(
                    0,
                    index % 2 == 0 ? createRequestId(index) : longRequestId,
                    prefix + index,
                    new Op.Add(FIELD, Value.ABSENT, 1));
        }
        sealAll();
        Columns columns = Objects.requireNonNull(history.getVersion().getIndexRuns().stream()
                .max(Comparator.comparingLong(run -> run.getFile().getFileBytes()))
                .orElseThrow()
                .getColumns());
        assertThat(columns.getSteps(StepColumn.WRITES).partitions()).hasSizeGreaterThan(2);
        assertThat(columns.timelines).hasSizeGreaterThan(1);

        assertThat(readRequestIds(findAllWrites(history), Integer.MAX_VALUE)
                        .longStream()
                        .sorted()
                        .toArray())
                .isEqualTo(requestIds.longStream().sorted().toArray());
        for (int index = 0; index < 12_000; index += 7) {
            assertThat(getValue(createVersions(prefix + index).findVersionBefore(Long.MAX_VALUE)))
                    .isEqualTo(1);
        }
    }

    private void assertVisibleStepCount(History owned, int expectedCount) {
        assertSummaryEqualsRecords(owned, 0, Long.MAX_VALUE);
        assertThat(ColumnResponses.listEvents(owned, TERM, FIELD, 0, Long.MAX_VALUE))
                .filteredOn(event -> !event.equals("hidden"))
                .hasSize(expectedCount);
        assertThat(readRequestIds(findAllWrites(owned), Integer.MAX_VALUE).toLongArray())
                .isEqualTo(requestIds
                        .subList(requestIds.size() - expectedCount, requestIds.size())
                        .toLongArray());
    }

    private static String assertSummaryEqualsRecords(History source, long fromOffset, long toOffset) {
        String expected = ColumnResponses.summarize(source, TERM, FIELD, fromOffset, toOffset, false);
        assertThat(ColumnResponses.summarize(source, TERM, FIELD, fromOffset, toOffset, true))
                .isEqualTo(expected);
        return expected;
    }

    private WriteCursor findAllWrites(History source) {
        return source.createReader()
                .findWrites(requestIds.longStream().sorted().distinct().toArray(), 0, Long.MAX_VALUE);
    }

    private static LongArrayList readRequestIds(WriteCursor steps, int maxCount) {
        LongArrayList ids = new LongArrayList();
        for (RecordView step; ids.size() < maxCount && (step = steps.readNext()) != null; ) {
            ids.add(step.getRequestId());
        }
        return ids;
    }

    private FieldVersions createVersions(String key) {
        return new FieldVersions(history.createReader(), RandomRecords.TOPOLOGY, "ledger", key, FIELD);
    }

    private static long getValue(FieldVersions.@Nullable FieldVersion version) {
        return ((Value.Int) Objects.requireNonNull(version).value()).value();
    }

    /** A term has 40 bits that depend on the key, so about a million keys have a collision. */
    private static List<String> findCollidingKeys() {
        Long2IntOpenHashMap indexesByTerm = new Long2IntOpenHashMap();
        for (int index = 1; ; index++) {
            int otherIndex = indexesByTerm.put(Terms.ofField("ledger", "key-" + index, FIELD), index);
            if (otherIndex != 0) {
                return List.of("key-" + otherIndex, "key-" + index);
            }
        }
    }

    private static void overwriteWithZeros(MappedFile file) {
        try {
            Files.write(file.getPath(), new byte[(int) file.getFileBytes()], StandardOpenOption.WRITE);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Test
    void onlyALaterUseRevisitsACreationAcrossMerges() throws Exception {
        Value value = new Value.Int(1);
        List<List<Op>> laterOps = List.of(
                List.of(new Op.Get("other", 0)),
                List.of(new Op.Get("created", 1)),
                List.of(new Op.GetAll()),
                List.of(new Op.AtLeast("created", 1, true)),
                List.of(new Op.Add("created", value, 1)),
                List.of(new Op.Put("created", value, Value.ABSENT)),
                List.of(new Op.Put("created", value, Value.ABSENT), new Op.Put("created", Value.ABSENT, value)));
        int keyCount = 700;
        long[] offsets = new long[keyCount];
        // Key i is used again after i % 5 seals: in its own run, in later ones, and last in a memtable.
        for (int round = 0; round < 5; round++) {
            sealAll();
            for (int index = 0; index < keyCount; index++) {
                if (round == 0) {
                    appendStep(0, "key-" + index, new Op.Get("created", 0));
                    offsets[index] = history.getEndOffset();
                    appendStep(0, "key-" + index, new Op.Get("created", 0), new Op.Put("created", Value.ABSENT, value));
                }
                if (index % 5 == round) {
                    appendStep(
                            0,
                            "key-" + index,
                            laterOps.get(index % laterOps.size()).toArray(Op[]::new));
                }
            }
        }

        HistoryReader reader = history.createReader();
        int falsePositiveCount = 0;
        for (int index = 0; index < keyCount; index++) {
            long keyTerm = Terms.ofKey("ledger", "key-" + index);
            boolean mayBeRevisited = reader.mayBeRevisited(keyTerm, Terms.ofField(keyTerm, "created"), offsets[index]);
            boolean isRevisited = index % laterOps.size() != 0;
            assertThat(mayBeRevisited || !isRevisited).as("key %d", index).isTrue();
            falsePositiveCount += mayBeRevisited && !isRevisited ? 1 : 0;
        }
        assertThat(falsePositiveCount).as("of 100 keys without a later use").isLessThan(15);
    }

    @Test
    void rowOfACreationHasItsPosition() throws Exception {
        for (int index = 0; index < 3_000; index++) {
            appendStep(0, "key-" + index, new Op.Put("created", Value.ABSENT, new Value.Int(index)));
        }
        sealAll();

        WriteCursor steps = findAllWrites(history);
        HistoryReader reader = history.createReader();
        int rowCount = 0;
        for (RecordView step; (step = steps.readNext()) != null; rowCount++) {
            OpCursor op = step.rewindOps();
            assertThat(op.next() && op.isCreation()).isTrue();
            assertThat(steps.findPosition())
                    .isEqualTo(Objects.requireNonNull(reader.readRecord(steps.getOffset()))
                            .position());
        }
        assertThat(rowCount).isEqualTo(3_000);
    }

    private void sealAll() throws IOException, InterruptedException {
        history.captureCheckpoint().writeTo(Files.createTempDirectory(directory, "checkpoint"));
        history.waitUntilSettled();
    }

    private void appendCounterSteps(int streamId, int count) {
        for (int index = 0; index < count; index++) {
            Value before = values.isEmpty() ? Value.ABSENT : new Value.Int(values.topLong());
            long threshold = random.nextInt(-100_000, 100_000);
            Op.Add add = new Op.Add(FIELD, before, random.nextInt(-90, 100));
            appendStep(streamId, KEY, new Op.AtLeast(FIELD, threshold, before.isAtLeast(threshold)), add);
            values.set(values.size() - 1, ((Value.Int) add.after()).value());
        }
    }

    private void appendStep(int streamId, String key, Op... ops) {
        appendStep(streamId, createRequestId(requestIds.size()), key, ops);
    }

    private void appendStep(int streamId, long requestId, String key, Op... ops) {
        requestIds.add(requestId);
        values.add(values.isEmpty() ? 0 : values.topLong());
        long timeMillis = Ids.getTimeMillis(createRequestId(requestIds.size()));
        var request = new RequestInfo(requestId, Ids.NONE, "ann", TraceId.NONE);
        var step = new StreamRecord.Step(
                request,
                "1",
                key,
                "count",
                timeMillis,
                0,
                List.of(ops),
                null,
                0,
                null,
                createTimestamp(requestIds.size()),
                StepDetails.NONE);
        history.append(
                streamId,
                endPositions.merge(streamId, 1L, Long::sum),
                RandomRecords.encodeRecords(List.of(step)),
                timeMillis);
    }

    private static long createRequestId(int index) {
        return Ids.create(Ids.START_MILLIS + 1_000 + index, 1, false, index % 7);
    }

    private static long createTimestamp(int index) {
        return Timestamps.createFirst(Ids.getTimeMillis(createRequestId(index)));
    }
}
