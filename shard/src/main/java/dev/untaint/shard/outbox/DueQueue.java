package dev.untaint.shard.outbox;

import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.TableScan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue by due time, whose later entries may be spilled to the store. Its {@link DueQueueGroup} decides
 * when. A spilled entry takes no memory, and is loaded in the background once it is the next one. Owner thread only.
 *
 * <p>The store has only an index of the spilled entries, which a recovery discards. Their data is in the tables that
 * the stream defines.
 *
 * <pre>
 * key | 'Q' | queue id | due time | entry id |      64-bit big-endian numbers
 * </pre>
 */
final class DueQueue<E extends DueQueue.Entry> {
    static final Comparator<Entry> DUE_ORDER =
            Comparator.<Entry>comparingLong(entry -> entry.dueMillis).thenComparingLong(entry -> entry.id);

    private static final int DUE_OFFSET = 1 + Long.BYTES;
    private static final int ID_OFFSET = DUE_OFFSET + Long.BYTES;

    /** An element of at most one queue. */
    abstract static class Entry {
        final long id;
        final int heapBytes;

        /** Must not change while the entry is in a queue. */
        long dueMillis;

        /** The entry stays in memory until the store has the record at this position. */
        long spillPosition;

        /** See {@link DispatchQueue}. Must not change while the entry is in one. */
        boolean isBulk;

        @Nullable DueQueue<?> queue;

        Entry(long id, long dueMillis, int heapBytes) {
            this.id = id;
            this.dueMillis = dueMillis;
            this.heapBytes = heapBytes;
        }

        /** Removes the entry from its queue. Returns false if it is in none. */
        boolean dequeue() {
            if (queue == null) {
                return false;
            }
            queue.remove(this);
            return true;
        }
    }

    /** {@code keyCount} includes the entries that no longer exist. */
    private record Page<E>(List<E> entries, int keyCount, long nextDueMillis) {}

    private final DueQueueGroup<E> group;
    private final byte[] keyPrefix;
    private final TreeSet<E> entries = new TreeSet<>(DUE_ORDER);
    private long heapBytes;
    private long spilledCount;
    private long spilledFloorMillis = Long.MAX_VALUE;

    /** The earliest due time that was spilled after the running load was submitted. */
    private long laterFloorMillis;

    private boolean loading;

    DueQueue(DueQueueGroup<E> group, long queueId) {
        this.group = group;
        keyPrefix = Table.QUEUE.createKey(queueId);
    }

    long size() {
        return entries.size() + spilledCount;
    }

    boolean isEmpty() {
        return size() == 0;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    boolean hasSpilledEntries() {
        return spilledCount > 0;
    }

    /** Returns the earliest due time of a spilled entry, or {@link Long#MAX_VALUE}. */
    long getSpilledFloorMillis() {
        return spilledFloorMillis;
    }

    boolean hasDueEntry(long nowMillis) {
        return Math.min(spilledFloorMillis, getFirstDueMillis()) <= nowMillis;
    }

    void add(E entry) {
        entries.add(entry);
        entry.queue = this;
        addHeapBytes(entry.heapBytes);
    }

    /** Removes and returns the first entry. Returns null if it is due after {@code nowMillis}, or is being loaded. */
    @Nullable E poll(long nowMillis) {
        if (spilledFloorMillis < getFirstDueMillis()) {
            if (spilledFloorMillis <= nowMillis && !loading) {
                loadPage(nowMillis);
            }
            return null;
        }
        if (entries.isEmpty() || getFirstDueMillis() > nowMillis) {
            return null;
        }
        E first = entries.first();
        remove(first);
        return first;
    }

    /** Spills the latest entries, until {@code maxHeapBytes} are left or none can be spilled. */
    void spill(long maxHeapBytes, long appliedPosition, List<Mutation> mutations) {
        for (E entry = entries.isEmpty() ? null : entries.last();
                entry != null && heapBytes > maxHeapBytes;
                entry = entries.lower(entry)) {
            if (entry.spillPosition <= appliedPosition) {
                remove(entry);
                spilledCount++;
                spilledFloorMillis = Math.min(spilledFloorMillis, entry.dueMillis);
                laterFloorMillis = Math.min(laterFloorMillis, entry.dueMillis);
                mutations.add(new Mutation(createKey(entry.dueMillis, entry.id), group.owner.evictEntry(entry)));
            }
        }
    }

    private long getFirstDueMillis() {
        return entries.isEmpty() ? Long.MAX_VALUE : entries.first().dueMillis;
    }

    private void remove(Entry entry) {
        entries.remove(entry);
        entry.queue = null;
        addHeapBytes(-entry.heapBytes);
    }

    private void addHeapBytes(long change) {
        heapBytes += change;
        group.addHeapBytes(change);
    }

    private void loadPage(long nowMillis) {
        loading = true;
        laterFloorMillis = Long.MAX_VALUE;
        byte[] startKey = createKey(spilledFloorMillis, 0);
        group.submit(store -> takePage(store, startKey, nowMillis), page -> {
            loading = false;
            spilledCount -= page.keyCount();
            spilledFloorMillis = Math.min(page.nextDueMillis(), laterFloorMillis);
            for (E entry : page.entries()) {
                if (group.owner.adoptEntry(entry)) {
                    add(entry);
                }
            }
            group.owner.onPageLoaded();
            group.trim();
        });
    }

    /** Runs on a background thread. */
    private Page<E> takePage(Store store, byte[] startKey, long nowMillis) {
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        store.scanFrom(keyPrefix, startKey, (key, state) -> {
            rows.add(Map.entry(key, state));
            return rows.size() <= TableScan.PAGE_ENTRIES && parseDueMillis(key) <= nowMillis;
        });
        List<E> loaded = new ArrayList<>();
        List<Mutation> deletions = new ArrayList<>();
        long loadedBytes = 0;
        long nextDueMillis = Long.MAX_VALUE;
        for (Map.Entry<byte[], byte[]> row : rows) {
            long dueMillis = parseDueMillis(row.getKey());
            if (dueMillis > nowMillis
                    || deletions.size() == TableScan.PAGE_ENTRIES
                    || loadedBytes >= TableScan.PAGE_BYTES) {
                nextDueMillis = dueMillis;
                break;
            }
            deletions.add(new Mutation(row.getKey(), null));
            E entry = group.owner.readEntry(
                    store, ByteBuffer.wrap(row.getKey()).getLong(ID_OFFSET), dueMillis, row.getValue());
            if (entry != null) {
                loaded.add(entry);
                loadedBytes += entry.heapBytes;
            }
        }
        store.write(deletions, store.getAppliedPosition());
        return new Page<>(loaded, deletions.size(), nextDueMillis);
    }

    private byte[] createKey(long dueMillis, long id) {
        return ByteBuffer.allocate(ID_OFFSET + Long.BYTES)
                .put(keyPrefix)
                .putLong(dueMillis)
                .putLong(id)
                .array();
    }

    private static long parseDueMillis(byte[] key) {
        return ByteBuffer.wrap(key).getLong(DUE_OFFSET);
    }
}
