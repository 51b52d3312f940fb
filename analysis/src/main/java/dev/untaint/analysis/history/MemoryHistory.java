package dev.untaint.analysis.history;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A history on the heap, for tests and the simulator. Thread-safe; visitors run without the lock. A record's offset is
 * its index. Expired records stay in memory, and each fetch folds its base state or snapshot anew.
 */
public final class MemoryHistory implements HistoryWriter {
    private record Entry(int shardId, long position, byte[] bytes, boolean write, long maxTimeMillis) {}

    private record Term(int indexOrdinal, long value) {}

    private static final int SNAPSHOT_INTERVAL = 16;
    private static final int MAX_LAG_POSITIONS = 1_000;

    private final Supplier<Topology> topology;
    private final RecordIndexer indexer;
    private final RecordView indexedRecord = new RecordView();
    private final List<Entry> entries = new ArrayList<>();
    private final Int2LongOpenHashMap endPositions = new Int2LongOpenHashMap();
    private final Map<Term, IntArrayList> postings = new HashMap<>();
    private final Map<Integer, String> registeredServices = new TreeMap<>();
    private int indexedCount;
    private int startOffset;

    public MemoryHistory(Supplier<Topology> topology) {
        this.topology = topology;
        this.indexer = new RecordIndexer(topology);
    }

    /** Returns an independent history that shares the records' bytes, and builds its indexes at its first lookup. */
    public synchronized MemoryHistory copy() {
        MemoryHistory copy = new MemoryHistory(topology);
        copy.entries.addAll(entries);
        copy.endPositions.putAll(endPositions);
        copy.startOffset = startOffset;
        registeredServices.forEach(copy::registerStream);
        return copy;
    }

    @Override
    public synchronized void append(int shardId, long firstPosition, byte[] records, long timeMillis) {
        long maxTimeMillis = Math.max(timeMillis, entries.isEmpty() ? 0 : entries.getLast().maxTimeMillis);
        long position = firstPosition;
        for (ByteReader reader = new ByteReader(records); reader.hasRemaining(); position++) {
            byte[] bytes = reader.readBytes();
            indexer.listTerms(shardId, indexedRecord.wrap(bytes, 0, bytes.length));
            maxTimeMillis = Math.max(maxTimeMillis, indexer.getMaxIdTimeMillis());
            entries.add(new Entry(shardId, position, bytes, indexer.isWrite(), maxTimeMillis));
            endPositions.put(shardId, position);
        }
    }

    @Override
    public synchronized void registerStream(int streamId, String service) {
        registeredServices.put(streamId, service);
        indexer.registerStream(streamId, service);
    }

    @Override
    public synchronized void expire(long offset) {
        startOffset = Math.clamp(offset, startOffset, entries.size());
    }

    @Override
    public synchronized long getStartOffset() {
        return startOffset;
    }

    @Override
    public synchronized long getEndOffset() {
        return entries.size();
    }

    @Override
    public synchronized long findFirstOffset(long timeMillis) {
        long roundedMillis = timeMillis / TIME_RESOLUTION_MILLIS * TIME_RESOLUTION_MILLIS;
        int offset = entries.size();
        while (offset > 0 && entries.get(offset - 1).maxTimeMillis >= roundedMillis) {
            offset--;
        }
        return offset < startOffset ? 0 : offset;
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        scanAll(fromOffset, toOffset, stored -> isQueryBatch(stored) || visitor.test(stored));
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        scanAll(fromOffset, toOffset, stored -> !isQueryBatch(stored) || visitor.test(stored));
    }

    @Override
    public HistoryReader createReader() {
        return new ProjectingReader(new Reader(), indexer::getServiceHash);
    }

    @Override
    public synchronized StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        InMemoryStore base = foldRecords(shardId, startOffset);
        if (baseCursor != null || afterPosition < base.getAppliedPosition()) {
            return readPage(base, baseCursor, maxBytes);
        }
        RecordPageBuilder page = new RecordPageBuilder(maxBytes);
        for (int offset = startOffset; offset < entries.size() && !page.isFull(); offset++) {
            Entry entry = entries.get(offset);
            if (entry.shardId == shardId && entry.position > afterPosition && entry.write) {
                page.add(entry.position, entry.bytes);
            }
        }
        return page.build(Math.max(afterPosition, endPositions.get(shardId)));
    }

    @Override
    public synchronized StreamPage fetchLatest(
            int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) {
        boolean mayNeedSnapshot = afterPosition == 0 || endPositions.get(shardId) - afterPosition > MAX_LAG_POSITIONS;
        if (cursor == null && !mayNeedSnapshot) {
            return fetch(shardId, afterPosition, null, maxBytes);
        }
        InMemoryStore snapshot =
                foldRecords(shardId, Math.max(startOffset, entries.size() - entries.size() % SNAPSHOT_INTERVAL));
        return cursor != null || afterPosition < snapshot.getAppliedPosition()
                ? readPage(snapshot, cursor, maxBytes)
                : fetch(shardId, afterPosition, null, maxBytes);
    }

    private static StreamPage readPage(InMemoryStore store, byte @Nullable [] cursor, int maxBytes) {
        BasePageBuilder page = new BasePageBuilder(maxBytes);
        byte[] firstKey = cursor == null ? new byte[0] : cursor;
        store.scan(new byte[0], (key, value) -> Arrays.compareUnsigned(key, firstKey) < 0 || page.add(key, value));
        return page.build(store.getAppliedPosition());
    }

    private InMemoryStore foldRecords(int shardId, int endOffset) {
        InMemoryStore base = new InMemoryStore();
        for (Entry entry : entries.subList(0, endOffset)) {
            if (entry.shardId == shardId && entry.write) {
                List<Mutation> mutations = new ArrayList<>();
                StoreLayout.forEachMutation(entry.position, StreamRecord.CODEC.decode(entry.bytes), mutations::add);
                base.write(mutations, entry.position);
            }
        }
        return base;
    }

    private static boolean isQueryBatch(StoredRecord stored) {
        return stored.record() instanceof StreamRecord.QueryBatch;
    }

    private void scanAll(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        HistoryReader reader = createReader();
        long endOffset = Math.min(toOffset, getEndOffset());
        for (long offset = Math.max(fromOffset, getStartOffset()); offset < endOffset; offset++) {
            StoredRecord stored = reader.readRecord(offset);
            if (stored != null && !visitor.test(stored)) {
                return;
            }
        }
    }

    private synchronized @Nullable Entry getEntry(long offset) {
        return offset < startOffset ? null : entries.get((int) offset);
    }

    private void indexNewEntries() {
        for (; indexedCount < entries.size(); indexedCount++) {
            Entry entry = entries.get(indexedCount);
            indexer.listTerms(entry.shardId, indexedRecord.wrap(entry.bytes, 0, entry.bytes.length));
            for (int termIndex = 0; termIndex < indexer.getTermCount(); termIndex++) {
                Term term = new Term(indexer.getIndexOrdinal(termIndex), indexer.getTerm(termIndex));
                IntArrayList offsets = postings.computeIfAbsent(term, _ -> new IntArrayList(1));
                if (offsets.isEmpty() || offsets.topInt() != indexedCount) {
                    offsets.add(indexedCount);
                }
            }
        }
    }

    private final class Reader implements HistoryReader {
        private final RecordView view = new RecordView();
        private int shardId;
        private long position;

        @Override
        public void findOffsets(
                Index index,
                long term,
                boolean writesOnly,
                long fromOffset,
                long toOffset,
                int maxCount,
                LongArrayList offsets) {
            synchronized (MemoryHistory.this) {
                indexNewEntries();
                IntArrayList candidates = postings.get(new Term(index.ordinal(), term));
                if (candidates == null) {
                    return;
                }
                int firstOffset = Math.clamp(fromOffset, startOffset, entries.size());
                int found = Arrays.binarySearch(candidates.elements(), 0, candidates.size(), firstOffset);
                long maxSize = (long) offsets.size() + maxCount;
                for (int next = found < 0 ? ~found : found; next < candidates.size(); next++) {
                    int offset = candidates.getInt(next);
                    if (offset >= toOffset || offsets.size() >= maxSize) {
                        return;
                    }
                    if (!writesOnly || entries.get(offset).write) {
                        offsets.add(offset);
                    }
                }
            }
        }

        @Override
        public void findRecords(long fromOffset, long toOffset, int maxCount, LongArrayList offsets) {
            LongStream.range(Math.max(fromOffset, getStartOffset()), Math.min(toOffset, getEndOffset()))
                    .limit(maxCount)
                    .forEach(offsets::add);
        }

        @Override
        public @Nullable RecordView read(long offset) {
            Entry entry = getEntry(offset);
            if (entry == null) {
                return null;
            }
            shardId = entry.shardId;
            position = entry.position;
            return view.wrap(entry.bytes, 0, entry.bytes.length);
        }

        @Override
        public int getShardId() {
            return shardId;
        }

        @Override
        public long getPosition() {
            return position;
        }
    }
}
