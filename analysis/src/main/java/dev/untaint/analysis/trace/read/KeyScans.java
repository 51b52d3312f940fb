package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the surviving steps that have a get_all on a key. It remembers the ranges in which all such steps are removed,
 * so each is read once, however many dirty fields the key has. One thread uses it at a time.
 */
public final class KeyScans {
    public static final long NONE = Long.MAX_VALUE;

    private static final int BYTES_PER_RANGE = 200;

    private final TraceContext context;
    private final EventLoader loader;
    private final LongArrayList offsets = new LongArrayList();
    /** By key row: disjoint ranges, from their first offset to their end. */
    private final Int2ObjectOpenHashMap<TreeMap<Long, Long>> removedRanges = new Int2ObjectOpenHashMap<>();

    private long rangeCount;

    /** The last lookup: for this key and endOffset, the first get_all from cachedFromOffset is at cachedOffset. */
    private int cachedKeyRow = NameTable.NOT_FOUND;

    private long cachedEndOffset;
    private long cachedFromOffset;
    private long cachedOffset;

    public KeyScans(TraceContext context, EventLoader loader) {
        this.context = context;
        this.loader = loader;
    }

    /** Returns the offset of the first get_all from {@code fromOffset} that may survive, or {@link #NONE}. */
    public long findNext(int keyRow, FieldName name, long fromOffset) {
        if (keyRow != cachedKeyRow
                || cachedEndOffset != context.endOffset
                || fromOffset < cachedFromOffset
                || fromOffset > cachedOffset) {
            cachedKeyRow = keyRow;
            cachedEndOffset = context.endOffset;
            cachedFromOffset = fromOffset;
            cachedOffset = lookUp(name, removedRanges.get(keyRow), fromOffset);
        }
        return cachedOffset;
    }

    /** Returns the request of the get_all at {@code offset}, or {@link Ids#NONE} if it does not survive. */
    public long readSurvivor(FieldName name, long offset) {
        RecordView record = loader.readKeyEvent(name, Terms.ofKeyScans(name.keyTerm), offset);
        return record != null && context.findRemovalEpoch(record.getRequestId(), offset) == FoldState.SURVIVES
                ? record.getRequestId()
                : Ids.NONE;
    }

    /** Records that the get_all which {@link #findNext} returned last is removed. */
    public void removeLast() {
        TreeMap<Long, Long> ranges = removedRanges.computeIfAbsent(cachedKeyRow, _ -> new TreeMap<>());
        rangeCount -= ranges.size();
        Map.Entry<Long, Long> previous = ranges.floorEntry(cachedFromOffset);
        long fromOffset =
                previous != null && previous.getValue() >= cachedFromOffset ? previous.getKey() : cachedFromOffset;
        ranges.subMap(fromOffset, false, cachedOffset, true).clear();
        ranges.put(fromOffset, cachedOffset + 1);
        rangeCount += ranges.size();
        cachedKeyRow = NameTable.NOT_FOUND;
    }

    /** Frees the ranges. Only between phases, when all removed get_alls belong to known members. */
    public void clearRanges() {
        removedRanges.clear();
        removedRanges.trim();
        rangeCount = 0;
        cachedKeyRow = NameTable.NOT_FOUND;
    }

    public long getAllocatedBytes() {
        return rangeCount * BYTES_PER_RANGE;
    }

    private long lookUp(FieldName name, @Nullable NavigableMap<Long, Long> ranges, long fromOffset) {
        long offset = skipRange(ranges, fromOffset);
        while (true) {
            offsets.clear();
            loader.reader.findOffsets(Index.KEY_SCAN, name.keyTerm, false, offset, context.endOffset, 1, offsets);
            if (offsets.isEmpty()) {
                return NONE;
            }
            offset = skipRange(ranges, offsets.getLong(0));
            if (offset == offsets.getLong(0)) {
                return offset;
            }
        }
    }

    private static long skipRange(@Nullable NavigableMap<Long, Long> ranges, long offset) {
        Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(offset);
        return range == null ? offset : Math.max(offset, range.getValue());
    }
}
