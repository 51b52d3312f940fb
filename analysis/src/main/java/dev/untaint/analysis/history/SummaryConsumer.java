package dev.untaint.analysis.history;

import dev.untaint.model.record.ByteSlice;

/** Takes the summary of consecutive events of a timeline, in place of the events. */
public interface SummaryConsumer {
    /**
     * The slices are valid during the call. All events of {@code summary} are adds and at_leasts on one field, in
     * one stream.
     *
     * @return false to get smaller summaries, or the events' offsets, instead
     */
    boolean acceptSummary(ByteSlice key, ByteSlice field, CounterSummary summary);

    /**
     * Returns whether the first summary may start before the requested range. That saves the reads with which the
     * history would find the range's first event.
     */
    default boolean acceptsEarlierEvents() {
        return false;
    }
}
