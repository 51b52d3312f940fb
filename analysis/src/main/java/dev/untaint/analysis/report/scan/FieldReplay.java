package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.analysis.trace.read.LargeRecordCache;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Folds one field of a final closure record by record, and shows each to a visitor. It keeps no timeline. One thread
 * uses it at a time.
 */
public final class FieldReplay implements AutoCloseable {
    static final int PAGE_RECORDS = 4_096;

    public interface Visitor {
        /** {@code record} has the events of one record, with the reads of members. Both states are only lent. */
        void visit(EventBlock record, FoldState before, FoldState after);
    }

    private final TraceContext context;
    private final EventLoader loader;
    private final ReportMemory.Allocation allocation;
    private final LongArrayList offsets = new LongArrayList();
    private long lastKeyTerm;

    public FieldReplay(TraceContext context, ReportMemory memory) {
        this.context = context;
        loader = new EventLoader(context, LargeRecordCache.REPORT_CAPACITY_BYTES);
        allocation = memory.createAllocation();
    }

    /**
     * Returns the state at {@code toOffset}, or before the first record that sees the closure's own repair. Records
     * that only read the field while it is untainted may be skipped, since they observe no difference.
     */
    public FoldState replay(FieldName name, long fromOffset, long toOffset, Visitor visitor) {
        return replay(name, fromOffset, toOffset, true, visitor);
    }

    /** Like {@link #replay}, but any record that only reads the field may be skipped. */
    public void replayWrites(FieldName name, long fromOffset, long toOffset, Visitor visitor) {
        replay(name, fromOffset, toOffset, false, visitor);
    }

    private FoldState replay(
            FieldName name, long fromOffset, long toOffset, boolean visitsTaintedReads, Visitor visitor) {
        selectKey(name);
        FoldState state = context.earlierClosures.createInitialState(fromOffset, name.field);
        for (long nextOffset = fromOffset; nextOffset < toOffset; ) {
            nextOffset = loader.findOffsets(name, nextOffset, toOffset, PAGE_RECORDS, offsets);
            for (int index = 0; index < offsets.size(); index++) {
                long offset = offsets.getLong(index);
                if (loader.hasReachedEpoch(name, offset, context.job.epoch())) {
                    return state;
                }
                EventBlock record = new EventBlock(offset, 1);
                loader.loadRecord(name, offset, record);
                allocation.growTo(loader.getAllocatedBytes());
                if (record.size() > 0) {
                    FoldState before = state.copy();
                    record.applyStep(0, record.size(), state);
                    visitor.visit(record, before, state);
                }
            }
            if (nextOffset < toOffset && !(visitsTaintedReads && state.isTainted())) {
                nextOffset = loader.reader.findNextWrite(name.fieldTerm, nextOffset, toOffset);
            }
        }
        return state;
    }

    /** Returns the state of a counter at {@code toOffset}, or null if it needs a {@link #replay}. */
    public WrittenCounter.@Nullable State summarizeCounter(
            WrittenCounter counter, FieldName name, long fromOffset, long toOffset) {
        selectKey(name);
        WrittenCounter.State state = counter.findState(loader, name, fromOffset, toOffset);
        allocation.growTo(loader.getAllocatedBytes());
        return state;
    }

    /** Returns the reader, whose records are valid until the next replay. */
    public HistoryReader getReader() {
        return loader.reader;
    }

    private void selectKey(FieldName name) {
        if (name.keyTerm != lastKeyTerm) {
            lastKeyTerm = name.keyTerm;
            loader.clearLargeRecords();
        }
    }

    @Override
    public void close() {
        allocation.close();
    }
}
