package dev.untaint.core.trace;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DirtyVersions} of the fields and keys that queries read. Those that were least recently read are dropped
 * once the cache exceeds a share of the free memory, and are folded again if needed. Thread-safe.
 */
final class DirtyVersionCache {
    /** The cache takes at most this fraction of what would be free without it, so that it displaces no tracer. */
    private static final int MEMORY_DIVISOR = 3;

    /** {@code row} is a field's, or the complement of a key's. */
    private record CacheKey(FieldTable table, int row, boolean withNumbers) {}

    private final TraceContext context;
    private final ReportMemory memory;
    private final LinkedHashMap<CacheKey, Entry> entries = new LinkedHashMap<>();
    private long cachedBytes;
    private long maxEntryBytes;

    DirtyVersionCache(TraceContext context, ReportMemory memory) {
        this.context = context;
        this.memory = memory;
    }

    /** Only versions {@code withNumbers} answer {@link DirtyVersions#changesAtLeast}. A counter has one per write. */
    DirtyVersions getField(FieldTable table, int row, boolean withNumbers, FieldReplay replay) {
        return getEntry(new CacheKey(table, row, withNumbers)).getOrLoad(replay);
    }

    DirtyVersions getKey(FieldTable table, int keyRow, FieldReplay replay) {
        return getEntry(new CacheKey(table, ~keyRow, false)).getOrLoad(replay);
    }

    private synchronized Entry getEntry(CacheKey key) {
        Entry entry = entries.computeIfAbsent(key, Entry::new);
        entries.putLast(key, entry);
        return entry;
    }

    /** Counts {@code loaded}, and evicts others. An entry that is still loading is never evicted. */
    private synchronized void addLoaded(Entry loaded) {
        cachedBytes += loaded.allocation.getReservedBytes();
        // Room for the largest entry in addition, or a hot counter would be folded again after each other field.
        maxEntryBytes = Math.max(maxEntryBytes, loaded.allocation.getReservedBytes());
        long maxBytes = (cachedBytes - maxEntryBytes + memory.getFreeBytes()) / MEMORY_DIVISOR;
        Iterator<Entry> oldest = entries.values().iterator();
        while (cachedBytes - maxEntryBytes > maxBytes && oldest.hasNext()) {
            Entry entry = oldest.next();
            if (entry.isEvictable) {
                oldest.remove();
                cachedBytes -= entry.allocation.getReservedBytes();
                entry.allocation.close();
            }
        }
        loaded.isEvictable = true;
    }

    private final class Entry {
        final ReportMemory.Allocation allocation = memory.createAllocation();
        /** Guarded by the cache's lock. */
        boolean isEvictable;

        private final CacheKey key;
        private @Nullable DirtyVersions versions;

        Entry(CacheKey key) {
            this.key = key;
        }

        synchronized DirtyVersions getOrLoad(FieldReplay replay) {
            DirtyVersions result = versions;
            if (result == null) {
                result = key.row < 0 ? loadKey(~key.row, replay) : loadField(key.row, replay, 0);
                allocation.growTo(result.getAllocatedBytes());
                versions = result;
                addLoaded(this);
            }
            return result;
        }

        private DirtyVersions loadKey(int keyRow, FieldReplay replay) {
            List<DirtyVersions> fields = new ArrayList<>();
            long byteCount = 0;
            FieldTable table = key.table;
            for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
                fields.add(loadField(row, replay, byteCount));
                byteCount += fields.getLast().getAllocatedBytes();
            }
            return DirtyVersions.merge(fields);
        }

        /** Queries may have read writes after a plan's end offset, so the fold goes on to the end of the history. */
        private DirtyVersions loadField(int row, FieldReplay replay, long otherBytes) {
            DirtyVersions field = new DirtyVersions(key.withNumbers);
            long fromOffset = key.table.get(row, FieldTable.Column.START_OFFSET);
            replay.replay(key.table.getName(row), fromOffset, context.history.getEndOffset(), (record, _, after) -> {
                if (record.lastWritePosition > 0) {
                    field.addState(record.lastWritePosition, after);
                    allocation.growTo(otherBytes + field.getAllocatedBytes());
                }
            });
            return field;
        }
    }
}
