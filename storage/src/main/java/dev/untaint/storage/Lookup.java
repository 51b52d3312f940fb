package dev.untaint.storage;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.history.SummaryConsumer;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.FieldEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The parameters, result and buffers of one index lookup. A reader reuses it. */
final class Lookup {
    final BlockCursor cursor = new BlockCursor();
    final LongArrayList postingBuffer = new LongArrayList();
    /** The offsets of the events in the result that only their records have. */
    final LongArrayList largeEventOffsets = new LongArrayList();

    IndexType type = IndexType.REQUEST;
    long term;
    long key;
    /** Moves past each result, so that a lookup can resume after its file was replaced. */
    long fromOffset;

    long toOffset;
    /** Where the first result may start, if it is a summary. */
    long minSummaryOffset;

    /** Timelines omit the events that do not write the field. */
    boolean skipsFieldReads;

    private @Nullable TimelineReader timelineReader;
    private LongArrayList offsets = postingBuffer;
    private @Nullable SummaryConsumer consumer;
    private boolean hasResult;
    private boolean writesOnly;
    private long maxSize;

    TimelineReader getTimelineReader() {
        if (timelineReader == null) {
            timelineReader = new TimelineReader();
        }
        return timelineReader;
    }

    void setResult(LongArrayList result, int maxCount, boolean skipsReads, @Nullable SummaryConsumer summaryConsumer) {
        offsets = result;
        consumer = summaryConsumer;
        maxSize = (long) result.size() + maxCount;
        writesOnly = skipsReads;
        skipsFieldReads = false;
        hasResult = false;
        largeEventOffsets.clear();
    }

    boolean isFull() {
        return offsets.size() >= maxSize;
    }

    boolean acceptsSummaries() {
        return consumer != null;
    }

    /** Returns whether a summary may start at {@code firstOffset}. */
    boolean allowsSummaryFrom(long firstOffset) {
        return firstOffset >= (hasResult ? fromOffset : minSummaryOffset);
    }

    /** Returns whether the summary is accepted in place of its events. */
    boolean addSummary(ByteSlice summarizedKey, ByteSlice field, CounterSummary summary) {
        boolean accepted = consumer != null && consumer.acceptSummary(summarizedKey, field, summary);
        fromOffset = accepted ? summary.getLastOffset() + 1 : fromOffset;
        hasResult |= accepted;
        return accepted;
    }

    /** Like {@link #addPosting}. */
    boolean addEvent(FieldEvent event) {
        if (skipsFieldReads && !event.writesField) {
            return event.offset < toOffset;
        }
        if (event.opCount == 0) {
            largeEventOffsets.add(event.offset);
        }
        return addPosting((event.offset << 1) | (event.recordWrites ? 1 : 0));
    }

    /** Takes the key's next posting, and returns whether later ones are needed. */
    boolean addPosting(long posting) {
        long offset = posting >>> 1;
        if (offset >= toOffset) {
            return false;
        }
        if (offset >= fromOffset && (!writesOnly || (posting & 1) != 0)) {
            offsets.add(offset);
            fromOffset = offset + 1;
            hasResult = true;
        }
        return !isFull();
    }
}
