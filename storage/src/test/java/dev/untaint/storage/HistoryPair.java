package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.analysis.history.RecordIndexer;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives a {@link SegmentHistory} and a {@link MemoryHistory} with the same appends, and compares their answers. */
final class HistoryPair implements AutoCloseable {
    /** A checkpoint of both histories. */
    record Snapshot(Path directory, MemoryHistory model, Map<Integer, Long> endPositions) {}

    private record Entry(long offset, int shardId, long position, ByteBuffer bytes) {}

    static final HistoryOptions SMALL_FILES = new HistoryOptions(true, 40_000, Duration.ZERO);

    final List<Throwable> failures = Collections.synchronizedList(new ArrayList<>());
    final Random random;
    MemoryHistory model = new MemoryHistory(() -> RandomRecords.TOPOLOGY);
    SegmentHistory actual;

    private final Path root;
    private final HistoryOptions options;
    private final RandomRecords records;
    private Map<Integer, Long> endPositions = new TreeMap<>();
    private int directoryCount;

    /** By the model's offset: the segment store's offset. The last element is the end offset. */
    private final LongArrayList offsets = LongArrayList.of(0);

    HistoryPair(Path root, long seed, HistoryOptions options) throws IOException {
        this.root = root;
        this.options = options;
        this.random = new Random(seed);
        this.records = new RandomRecords(seed);
        this.actual = openHistory(null);
        actual.enableRebuilds();
    }

    /** Returns a shard's store as it rebuilds it from fetches, in hexadecimal. */
    static Map<String, String> rebuildStore(History history, int shardId, int maxBytes) {
        InMemoryStore store = new InMemoryStore();
        byte[] cursor = null;
        while (true) {
            long position = store.getAppliedPosition();
            List<Mutation> mutations = new ArrayList<>();
            switch (history.fetch(shardId, position, cursor, maxBytes)) {
                case StreamPage.Base page -> {
                    boolean changed = cursor != null && page.basePosition() != position;
                    if (cursor == null || changed) {
                        store.wipe();
                    }
                    cursor = changed ? null : page.nextCursor();
                    if (!changed) {
                        for (int index = 0; index < page.keys().size(); index++) {
                            mutations.add(new Mutation(
                                    page.keys().get(index), page.values().get(index)));
                        }
                        store.write(mutations, page.basePosition());
                    }
                }
                case StreamPage.Records page -> {
                    if (page.lastPosition() == position) {
                        return formatStore(store);
                    }
                    for (int index = 0; index < page.records().size(); index++) {
                        StreamRecord record =
                                StreamRecord.CODEC.decode(page.records().get(index));
                        StoreLayout.forEachMutation(page.positions()[index], record, mutations::add);
                    }
                    store.write(mutations, page.lastPosition());
                }
            }
        }
    }

    static Map<String, String> formatStore(InMemoryStore store) {
        Map<String, String> entries = new TreeMap<>(Map.of("position", Long.toString(store.getAppliedPosition())));
        HexFormat hex = HexFormat.of();
        store.scan(new byte[0], (key, value) -> entries.put(hex.formatHex(key), hex.formatHex(value)) == null);
        return entries;
    }

    Path getWorkingDirectory() {
        return root.resolve("work-" + directoryCount);
    }

    void appendRecords(int recordCount) {
        for (int remaining = recordCount; remaining > 0; ) {
            int shardId = RandomRecords.SHARDS
                    .get(random.nextInt(RandomRecords.SHARDS.size()))
                    .id();
            int count = Math.min(remaining, random.nextInt(12));
            List<StreamRecord> batch =
                    Stream.generate(records::createRecord).limit(count).toList();
            byte[] bytes = RandomRecords.encodeRecords(batch);
            long firstPosition = endPositions.merge(shardId, (long) count, Long::sum) - count + 1;
            model.append(shardId, firstPosition, bytes, records.getTimeMillis());
            actual.append(shardId, firstPosition, bytes, records.getTimeMillis());
            for (int index = 0; index < count; index++) {
                ByteWriter frame = new ByteWriter();
                frame.writeUnsigned(shardId);
                frame.writeUnsigned(firstPosition + index);
                frame.writeBytes(StreamRecord.CODEC.encode(batch.get(index)));
                offsets.add(offsets.topLong() + frame.size());
            }
            remaining -= count;
        }
    }

    void expire(double fraction) {
        int index = (int) (model.getEndOffset() * fraction);
        model.expire(index);
        actual.expire(offsets.getLong(index));
    }

    /** Runs {@code concurrentChange} between the capture and the write. */
    Snapshot writeCheckpoint(Runnable concurrentChange) throws IOException {
        Snapshot snapshot =
                new Snapshot(Files.createTempDirectory(root, "checkpoint"), model.copy(), new TreeMap<>(endPositions));
        HistoryCheckpoint checkpoint = actual.captureCheckpoint();
        concurrentChange.run();
        checkpoint.writeTo(snapshot.directory());
        return snapshot;
    }

    void reopen(Snapshot snapshot) throws IOException {
        reopenWithoutRebuilds(snapshot);
        actual.enableRebuilds();
    }

    void reopenWithoutRebuilds(Snapshot snapshot) throws IOException {
        actual.close();
        actual = openHistory(snapshot.directory());
        model = snapshot.model().copy();
        endPositions = new TreeMap<>(snapshot.endPositions());
        offsets.size((int) model.getEndOffset() + 1);
    }

    void assertEqualResponses() {
        assertThat(actual.getStartOffset()).isEqualTo(offsets.getLong((int) model.getStartOffset()));
        assertThat(actual.getEndOffset()).isEqualTo(offsets.topLong());
        assertEqualScans(0, offsets.topLong());
        for (int round = 0; round < 40; round++) {
            long fromOffset = random.nextLong(offsets.topLong() + 1);
            assertEqualScans(fromOffset, fromOffset + random.nextInt(3_000));
            long timeMillis = records.getTimeMillis() + 1_000 - random.nextLong(20L * offsets.size());
            assertThat(actual.findFirstOffset(timeMillis))
                    .isEqualTo(offsets.getLong((int) model.findFirstOffset(timeMillis)));
            assertEqualLookups();
        }
        assertEqualTimelines("ledger", "hot", "field-1", 0, Long.MAX_VALUE);
        assertEqualTimelines("order", "vendeur-é-7", "field-2", 0, Long.MAX_VALUE);
        assertEqualRequestWrites(0, Long.MAX_VALUE, 1);
        assertEqualRequestWrites(0, Long.MAX_VALUE, 30);
        assertEqualRequestWrites(random.nextLong(offsets.topLong() + 1), random.nextLong(offsets.topLong() + 1), 3);
        assertEqualStores();
    }

    /** Looks up one in {@code sampleInterval} of the request ids, with their neighbours, which are mostly absent. */
    private void assertEqualRequestWrites(long from, long to, int sampleInterval) {
        LongSortedSet requestIds = new LongAVLTreeSet(new long[] {1, Long.MAX_VALUE});
        model.scan(0, Long.MAX_VALUE, stored -> {
            if (stored.record() instanceof StreamRecord.Step step && random.nextInt(sampleInterval) == 0) {
                requestIds.add(step.request().id());
                requestIds.add(step.request().id() + 1);
            }
            return true;
        });
        for (StepColumn column : StepColumn.values()) {
            long[] ids = requestIds.toLongArray();
            WriteCursor found = actual.createReader().findSteps(column, ids, from, to);
            WriteCursor expected = model.createReader().findSteps(column, ids, toModelOffset(from), toModelOffset(to));
            assertThat(ColumnResponses.listRows(found, column, offset -> offset))
                    .isEqualTo(ColumnResponses.listRows(expected, column, offset -> offsets.getLong((int) offset)));
        }
    }

    /** Compares the events and the summary of a field in a range of offsets. */
    void assertEqualTimelines(String service, String key, String field, long from, long to) {
        long term = Terms.ofField(service, key, field);
        long modelFrom = toModelOffset(from);
        long modelTo = toModelOffset(to);
        assertThat(ColumnResponses.listEvents(actual, term, field, from, to))
                .isEqualTo(ColumnResponses.listEvents(model, term, field, modelFrom, modelTo));
        assertThat(ColumnResponses.summarize(actual, term, field, from, to, true))
                .isEqualTo(ColumnResponses.summarize(actual, term, field, from, to, false));
    }

    void assertEqualStores() {
        for (ShardInfo shard : RandomRecords.SHARDS) {
            assertThat(rebuildStore(actual, shard.id(), 1 + random.nextInt(20_000)))
                    .isEqualTo(rebuildStore(model, shard.id(), 200_000))
                    .isEqualTo(formatStore(new StoreRebuild(actual, shard.id(), 20_000).finish()));
        }
    }

    @Override
    public void close() {
        actual.close();
    }

    private SegmentHistory openHistory(@Nullable Path checkpoint) throws IOException {
        directoryCount++;
        return SegmentHistory.open(
                getWorkingDirectory(),
                checkpoint,
                () -> RandomRecords.TOPOLOGY,
                options,
                FileRepairer.NONE,
                failures::add);
    }

    /** Returns the model's offset of the first record that starts at {@code offset} or later. */
    private long toModelOffset(long offset) {
        int found = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
        return found < 0 ? ~found : found;
    }

    private void assertEqualScans(long from, long to) {
        long modelFrom = toModelOffset(from);
        long modelTo = toModelOffset(to);
        int maxCount = random.nextInt(100);
        LongArrayList found = new LongArrayList();
        LongArrayList expected = new LongArrayList();
        actual.createReader().findRecords(from, to, maxCount, found);
        model.createReader().findRecords(modelFrom, modelTo, maxCount, expected);
        expected.replaceAll((long offset) -> offsets.getLong((int) offset));
        assertThat(found.toLongArray()).isEqualTo(expected.toLongArray());
        assertEqualVisits(
                visitor -> actual.scan(from, to, visitor), visitor -> model.scan(modelFrom, modelTo, visitor));
        assertEqualVisits(
                visitor -> actual.scanQueryBatches(from, to, visitor),
                visitor -> model.scanQueryBatches(modelFrom, modelTo, visitor));
    }

    private void assertEqualLookups() {
        HistoryReader modelReader = model.createReader();
        RecordView record = offsets.size() == 1 ? null : modelReader.read(random.nextLong(model.getEndOffset()));
        if (record == null) {
            return;
        }
        RecordIndexer indexer = new RecordIndexer(() -> RandomRecords.TOPOLOGY);
        indexer.listTerms(modelReader.getShardId(), record);
        for (int termIndex = 0; termIndex < Math.min(8, indexer.getTermCount()); termIndex++) {
            Index index = Index.values()[indexer.getIndexOrdinal(termIndex)];
            long term = indexer.getTerm(termIndex) + (random.nextInt(10) == 0 ? 1 : 0);
            long from = random.nextBoolean() ? 0 : random.nextLong(offsets.topLong());
            long to = random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(offsets.topLong());
            assertEqualLookup(index, term, from, to);
        }
    }

    private void assertEqualLookup(Index index, long term, long from, long to) {
        long modelFrom = toModelOffset(from);
        long modelTo = toModelOffset(to);
        assertEqualVisits(
                visitor -> actual.find(index, term, from, to, visitor),
                visitor -> model.find(index, term, modelFrom, modelTo, visitor));
        int maxCount = 1 + random.nextInt(50);
        LongArrayList found = new LongArrayList();
        LongArrayList expected = new LongArrayList();
        HistoryReader reader = actual.createReader();
        reader.prefetchTimelines(LongArrayList.of(term, ~term, term + 1), LongArrayList.of(from, 0, to), from % 2 == 0);
        reader.findOffsets(index, term, true, from, to, maxCount, found);
        model.createReader().findOffsets(index, term, true, modelFrom, modelTo, maxCount, expected);
        assertThat(found.toLongArray())
                .isEqualTo(expected.longStream()
                        .map(offset -> offsets.getLong((int) offset))
                        .toArray());
    }

    private void assertEqualVisits(
            Consumer<Predicate<StoredRecord>> actualVisit, Consumer<Predicate<StoredRecord>> modelVisit) {
        int maxCount = random.nextInt(3) == 0 ? 1 + random.nextInt(100) : Integer.MAX_VALUE;
        List<Entry> found = new ArrayList<>();
        List<Entry> expected = new ArrayList<>();
        actualVisit.accept(stored -> found.add(createEntry(stored.offset(), stored)) && found.size() < maxCount);
        modelVisit.accept(stored -> expected.add(createEntry(offsets.getLong((int) stored.offset()), stored))
                && expected.size() < maxCount);
        assertThat(found).isEqualTo(expected);
    }

    private static Entry createEntry(long offset, StoredRecord stored) {
        ByteBuffer bytes = ByteBuffer.wrap(StreamRecord.CODEC.encode(stored.record()));
        return new Entry(offset, stored.shardId(), stored.position(), bytes);
    }
}
