package dev.untaint.analysis.history;

import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Forwards lookups and reads to another reader, for subclasses that change a few. One thread uses it at a time. */
public abstract class ForwardingReader implements HistoryReader {
    private final HistoryReader delegate;

    protected ForwardingReader(HistoryReader delegate) {
        this.delegate = delegate;
    }

    @Override
    public void findOffsets(
            Index index,
            long term,
            boolean writesOnly,
            long fromOffset,
            long toOffset,
            int maxCount,
            LongArrayList offsets) {
        delegate.findOffsets(index, term, writesOnly, fromOffset, toOffset, maxCount, offsets);
    }

    @Override
    public void findRecords(long fromOffset, long toOffset, int maxCount, LongArrayList offsets) {
        delegate.findRecords(fromOffset, toOffset, maxCount, offsets);
    }

    @Override
    public void prefetch(LongArrayList offsets, int fromIndex, int toIndex) {
        delegate.prefetch(offsets, fromIndex, toIndex);
    }

    @Override
    public void prefetchWrites(long firstId, long lastId, long requestCount) {
        delegate.prefetchWrites(firstId, lastId, requestCount);
    }

    @Override
    public void prefetchTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {
        delegate.prefetchTimelines(terms, fromOffsets, summarizes);
    }

    @Override
    public TimelineCache createTimelineCache(long capacityBytes) {
        return delegate.createTimelineCache(capacityBytes);
    }

    @Override
    public void useTimelineCache(TimelineCache cache) {
        delegate.useTimelineCache(cache);
    }

    @Override
    public ExtentCache createExtentCache(long capacityBytes) {
        return delegate.createExtentCache(capacityBytes);
    }

    @Override
    public void useExtentCache(ExtentCache cache) {
        delegate.useExtentCache(cache);
    }

    @Override
    public long findNextWrite(long term, long fromOffset, long toOffset) {
        return delegate.findNextWrite(term, fromOffset, toOffset);
    }

    @Override
    public WriteCursor findSteps(StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
        return delegate.findSteps(column, requestIds, fromOffset, toOffset);
    }

    @Override
    public void summarizeField(
            long term, long fromOffset, long toOffset, int maxCount, LongArrayList offsets, SummaryConsumer consumer) {
        delegate.summarizeField(term, fromOffset, toOffset, maxCount, offsets, consumer);
    }

    @Override
    public long findLastWrite(long term, byte[] field, long fromOffset, long toOffset) {
        return delegate.findLastWrite(term, field, fromOffset, toOffset);
    }

    @Override
    public @Nullable RecordView readEvent(long term, long offset) {
        return delegate.readEvent(term, offset);
    }

    @Override
    public @Nullable RecordView read(long offset) {
        return delegate.read(offset);
    }

    @Override
    public void clearCache() {
        delegate.clearCache();
    }

    @Override
    public int getShardId() {
        return delegate.getShardId();
    }

    @Override
    public long getPosition() {
        return delegate.getPosition();
    }

    @Override
    public boolean mayBeRevisited(long keyTerm, long fieldTerm, long offset) {
        return delegate.mayBeRevisited(keyTerm, fieldTerm, offset);
    }
}
