package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.fold.Counter;
import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.RecordHeader;
import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.SummaryConsumer;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the operations on a field from the history into {@link EventBlock}s. One thread uses it at a time. */
public final class EventLoader {
    /** Its cache is outside the memory budget, so a task clears it when it ends. */
    public final HistoryReader reader;

    public final LargeRecordCache largeRecords;

    /** The sum of what was loaded as a prefetch. Storing it keeps the compiler from removing the loads. */
    int touchedSum;

    private final TraceContext context;

    private final LongArrayList counterOffsets = new LongArrayList();
    private LargeRecordCache.@Nullable Entry lastLargeRecord;

    public EventLoader(TraceContext context) {
        this(context, LargeRecordCache.DEFAULT_CAPACITY_BYTES);
    }

    public EventLoader(TraceContext context, long cacheCapacityBytes) {
        largeRecords = new LargeRecordCache(cacheCapacityBytes);
        this.context = context;
        this.reader = context.history.createReader();
    }

    /**
     * Replaces {@code offsets} with the first {@code maxCount} offsets of the field in a range.
     *
     * @return the offset up to which they are complete
     */
    public long findOffsets(FieldName name, long fromOffset, long toOffset, int maxCount, LongArrayList offsets) {
        offsets.clear();
        reader.findOffsets(Index.FIELD, name.fieldTerm, false, fromOffset, toOffset, maxCount, offsets);
        return getCompleteOffset(offsets, maxCount, toOffset);
    }

    private static long getCompleteOffset(LongArrayList offsets, int maxCount, long toOffset) {
        return offsets.size() < maxCount ? toOffset : offsets.getLong(maxCount - 1) + 1;
    }

    /** Returns an event of the timeline of {@code term}, or null if it has expired, or belongs to another key. */
    @Nullable RecordView readKeyEvent(FieldName name, long term, long offset) {
        RecordView record = reader.readEvent(term, offset);
        boolean matches = record != null
                && record.getKey().contentEquals(name.key)
                && context.getServiceHash(reader.getShardId()) == name.serviceHash;
        return matches ? record : null;
    }

    /** Appends the events of the record at {@code offset}, with the reads of removed requests. */
    public void loadRecord(FieldName name, long offset, EventBlock block) {
        int start = block.size();
        addEvents(name, offset, block);
        block.setRemovalEpochs(start, true, context);
    }

    /**
     * Appends the events of up to {@link HistoryReader#PREFETCH_COUNT} records from a range of {@code offsets}, without
     * the reads of removed requests. It stops early if the block is oversized, or the window of large records is full.
     *
     * @return the index of the first record that it has not loaded, which is after {@code fromIndex}
     */
    public int loadRecords(FieldName name, LongArrayList offsets, int fromIndex, int toIndex, EventBlock block) {
        int endIndex = Math.min(toIndex, fromIndex + HistoryReader.PREFETCH_COUNT);
        int start = block.size();
        int index = fromIndex;
        do {
            addEvents(name, offsets.getLong(index++), block);
        } while (index < endIndex && !block.isOversized() && !largeRecords.isWindowFull());
        for (int event = start; event < block.size(); event++) {
            touchedSum += context.members.touchSlot(block.getRequestId(event));
        }
        block.setRemovalEpochs(start, false, context);
        return index;
    }

    /**
     * Adds up to {@code maxCount} records from the start of {@code gap}, and the stored summaries among them. It stops
     * once the field is no counter.
     */
    public Counter.Page summarizeRecords(FieldName name, Counter.Gap gap, int maxCount, CounterSummary summary) {
        counterOffsets.clear();
        StoredSummaries stored = new StoredSummaries(context, name, gap.mayWiden(), new ArrayList<>());
        reader.summarizeField(name.fieldTerm, gap.fromOffset(), gap.toOffset(), maxCount, counterOffsets, stored);
        int index = 0;
        while (index < counterOffsets.size() && summary.isCounter && (index == 0 || !largeRecords.isWindowFull())) {
            summarizeRecord(name, counterOffsets.getLong(index++), summary);
        }
        long toOffset = index < counterOffsets.size()
                ? counterOffsets.getLong(index)
                : getCompleteOffset(counterOffsets, maxCount, gap.toOffset());
        // A page that ends early, at a full window, must not have the summaries after its end.
        for (CounterSummary part : stored.summaries) {
            if (part.getLastOffset() < toOffset) {
                summary.addAll(part);
            }
        }
        return new Counter.Page(toOffset, index);
    }

    /** Collects the summaries of one field, and discards those of fields with a colliding term. */
    private record StoredSummaries(
            TraceContext context, FieldName name, boolean acceptsEarlierEvents, List<CounterSummary> summaries)
            implements SummaryConsumer {
        @Override
        public boolean acceptSummary(ByteSlice key, ByteSlice field, CounterSummary summary) {
            if (key.contentEquals(name.key)
                    && field.contentEquals(name.field)
                    && context.getServiceHash(summary.lastShardId) == name.serviceHash) {
                summaries.add(summary);
            }
            return true;
        }
    }

    private void summarizeRecord(FieldName name, long offset, CounterSummary summary) {
        RecordView record = readSmallRecord(name, offset);
        LargeRecordCache.Entry large = lastLargeRecord;
        if (record != null) {
            for (OpCursor op = record.rewindOps(); op.next(); ) {
                if (op.getKind().hasField() && op.getField().contentEquals(name.field)) {
                    summary.addOp(op, offset, reader.getShardId(), reader.getPosition());
                }
            }
        } else if (large != null) {
            large.visitOps(name, op -> summary.addOp(op, offset, large.header.shardId(), large.header.position()));
        }
    }

    /** Returns whether the record at {@code offset} exists, and has {@code epoch} or a later one. */
    public boolean hasReachedEpoch(FieldName name, long offset, int epoch) {
        LargeRecordCache.Entry cached = largeRecords.findEntry(offset);
        if (cached != null) {
            return cached.header.epoch() >= epoch;
        }
        RecordView record = reader.readEvent(name.fieldTerm, offset);
        return record != null && record.getEpoch() >= epoch;
    }

    public void clearLargeRecords() {
        largeRecords.clear();
        largeRecords.startWindow();
        lastLargeRecord = null;
    }

    public long getAllocatedBytes() {
        return largeRecords.getAllocatedBytes();
    }

    /** Adds a record's events as surviving. */
    private void addEvents(FieldName name, long offset, EventBlock block) {
        RecordView record = readSmallRecord(name, offset);
        LargeRecordCache.Entry large = lastLargeRecord;
        if (record != null) {
            RecordHeader header = RecordHeader.copyFrom(reader, record);
            for (OpCursor op = record.rewindOps(); op.next(); ) {
                if (op.getKind() == OpCursor.Kind.GET_ALL
                        || (op.getKind().hasField() && op.getField().contentEquals(name.field))) {
                    block.addOp(offset, header, op);
                }
            }
        } else if (large != null) {
            large.visitOps(name, op -> block.addOp(offset, large.header, op));
        }
    }

    /** Like {@link #readKeyEvent}, but passes a large record in {@link #lastLargeRecord}, and then returns null. */
    private @Nullable RecordView readSmallRecord(FieldName name, long offset) {
        LargeRecordCache.Entry cached = largeRecords.findEntry(offset);
        if (cached != null) {
            boolean matches = Arrays.equals(cached.key, name.key)
                    && context.getServiceHash(cached.header.shardId()) == name.serviceHash;
            lastLargeRecord = matches ? cached : null;
            return null;
        }
        RecordView record = readKeyEvent(name, name.fieldTerm, offset);
        if (record == null || record.getOpCount() < LargeRecordCache.MIN_OP_COUNT) {
            lastLargeRecord = null;
            return record;
        }
        lastLargeRecord = largeRecords.addEntry(offset, RecordHeader.copyFrom(reader, record), record);
        return null;
    }
}
