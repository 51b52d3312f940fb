package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.FieldReplay;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.WrittenCounter;
import dev.untaint.analysis.report.scan.WrittenFields;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.analysis.trace.field.FieldTable;
import dev.untaint.analysis.trace.read.FieldName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DirtyVersions} of the fields and keys that queries read. Those that were not read recently are dropped
 * once the cache exceeds a share of the free memory, and are folded again if needed. Thread-safe.
 */
final class DirtyVersionCache {
    /** The cache takes at most this fraction of what would be free without it, so that it displaces no tracer. */
    private static final int MEMORY_DIVISOR = 3;

    /** {@code row} is a field's, or the complement of a key's. */
    private record CacheKey(FieldTable table, int row, boolean withNumbers) {}

    private final WrittenFields writtenFields;
    private final boolean committed;
    private final TraceContext context;
    private final ReportMemory memory;
    private final Map<CacheKey, Entry> entries = new ConcurrentHashMap<>();
    /** The loaded entries, in the order of the second-chance algorithm, under which a hit takes no lock. */
    private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();

    private long cachedBytes;
    private long maxEntryBytes;

    DirtyVersionCache(WrittenFields writtenFields, ClosureScan scan) {
        this.writtenFields = writtenFields;
        context = writtenFields.context;
        memory = scan.memory();
        committed = scan.committed();
    }

    /** Only versions {@code withNumbers} answer {@link DirtyVersions#changesAtLeast}. A counter has one per write. */
    DirtyVersions getField(FieldTable table, int row, boolean withNumbers, FieldReplay replay) {
        return getEntry(new CacheKey(table, row, withNumbers)).getOrLoad(replay);
    }

    DirtyVersions getKey(FieldTable table, int keyRow, FieldReplay replay) {
        return getEntry(new CacheKey(table, ~keyRow, false)).getOrLoad(replay);
    }

    private Entry getEntry(CacheKey key) {
        Entry entry = entries.get(key);
        if (entry == null) {
            return entries.computeIfAbsent(key, Entry::new);
        }
        if (!entry.isReferenced) {
            entry.isReferenced = true;
        }
        return entry;
    }

    /** Counts {@code loaded}, and evicts others. An entry that is still loading is never evicted. */
    private synchronized void addLoaded(Entry loaded) {
        cachedBytes += loaded.allocation.getReservedBytes();
        // Room for the largest entry in addition, or a hot counter would be folded again after each other field.
        maxEntryBytes = Math.max(maxEntryBytes, loaded.allocation.getReservedBytes());
        long maxBytes = (cachedBytes - maxEntryBytes + memory.getFreeBytes()) / MEMORY_DIVISOR;
        int remainingChances = evictionQueue.size();
        while (cachedBytes - maxEntryBytes > maxBytes && !evictionQueue.isEmpty()) {
            Entry entry = evictionQueue.removeFirst();
            if (entry.isReferenced && remainingChances-- > 0) {
                entry.isReferenced = false;
                evictionQueue.addLast(entry);
            } else {
                entries.remove(entry.key);
                cachedBytes -= entry.allocation.getReservedBytes();
                entry.allocation.close();
            }
        }
        evictionQueue.addLast(loaded);
    }

    private final class Entry {
        final ReportMemory.Allocation allocation = memory.createAllocation();
        volatile boolean isReferenced;

        private final CacheKey key;
        private volatile @Nullable DirtyVersions versions;

        Entry(CacheKey key) {
            this.key = key;
        }

        DirtyVersions getOrLoad(FieldReplay replay) {
            DirtyVersions result = versions;
            return result != null ? result : loadOnce(replay);
        }

        private synchronized DirtyVersions loadOnce(FieldReplay replay) {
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
            FieldName name = key.table.getName(row);
            long toOffset = context.history.getEndOffset();
            WrittenCounter counter = key.withNumbers ? null : writtenFields.findCounter(key.table, row);
            boolean staysDirty = counter != null
                    && counter.staysDirty()
                    && replay.summarizeCounter(counter, name, fromOffset, committed ? context.endOffset : toOffset)
                            != null;
            replay.replayWrites(name, fromOffset, staysDirty ? fromOffset + 1 : toOffset, (record, _, after) -> {
                if (record.lastWritePosition > 0) {
                    field.addState(record.lastWritePosition, after);
                    allocation.growTo(otherBytes + field.getAllocatedBytes());
                }
            });
            return field;
        }
    }
}
