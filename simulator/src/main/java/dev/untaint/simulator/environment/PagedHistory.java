package dev.untaint.simulator.environment;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.HistoryWriter;
import dev.untaint.core.history.MemoryHistory;
import dev.untaint.core.history.StreamPage;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.store.InMemoryStore;
import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.Store;
import dev.untaint.core.store.StoreLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemoryHistory} that is as awkward to fetch from as a real one: its pages are short, and a shard that asks
 * for expired records gets the base state instead.
 */
public final class PagedHistory implements HistoryWriter {
    private static final int RECORD_PAGE_BYTES = 600;
    private static final int BASE_PAGE_ENTRIES = 4;

    private final MemoryHistory history;
    private final Map<Integer, Long> basePositions;

    public PagedHistory(Supplier<Topology> topology) {
        this(new MemoryHistory(topology), Map.of());
    }

    private PagedHistory(MemoryHistory history, Map<Integer, Long> basePositions) {
        this.history = history;
        this.basePositions = new HashMap<>(basePositions);
    }

    public PagedHistory copy() {
        return new PagedHistory(history.copy(), basePositions);
    }

    @Override
    public void append(int shardId, long firstPosition, byte[] records, long timeMillis) {
        history.append(shardId, firstPosition, records, timeMillis);
    }

    @Override
    public void expire(long offset) {
        history.scan(history.getStartOffset(), offset, stored -> {
            basePositions.put(stored.shardId(), stored.position());
            return true;
        });
        history.expire(offset);
    }

    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        long basePosition = basePositions.getOrDefault(shardId, 0L);
        if (baseCursor == null && afterPosition >= basePosition) {
            return history.fetch(shardId, afterPosition, null, RECORD_PAGE_BYTES);
        }
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        buildBaseState(shardId, basePosition).scan(new byte[0], (key, value) -> {
            if (baseCursor == null || Arrays.compareUnsigned(key, baseCursor) > 0) {
                keys.add(key);
                values.add(value);
            }
            return keys.size() < BASE_PAGE_ENTRIES;
        });
        return new StreamPage.Base(basePosition, keys, values, keys.size() < BASE_PAGE_ENTRIES ? null : keys.getLast());
    }

    private Store buildBaseState(int shardId, long basePosition) {
        var stream = (StreamPage.Records) history.fetch(shardId, 0, null, Integer.MAX_VALUE);
        List<Mutation> mutations = new ArrayList<>();
        for (int index = 0; index < stream.positions().length && stream.positions()[index] <= basePosition; index++) {
            StreamRecord record = StreamRecord.CODEC.decode(stream.records().get(index));
            StoreLayout.forEachMutation(stream.positions()[index], record, mutations::add);
        }
        Store store = new InMemoryStore();
        store.write(mutations, basePosition);
        return store;
    }

    @Override
    public long getStartOffset() {
        return history.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return history.getEndOffset();
    }

    @Override
    public long findFirstOffset(long timeMillis) {
        return history.findFirstOffset(timeMillis);
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        history.scan(fromOffset, toOffset, visitor);
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        history.scanQueryBatches(fromOffset, toOffset, visitor);
    }

    @Override
    public HistoryReader createReader() {
        return history.createReader();
    }
}
