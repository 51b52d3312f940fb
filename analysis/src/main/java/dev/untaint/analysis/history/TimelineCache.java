package dev.untaint.analysis.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Looks up many timelines at once, in the order in which they are stored, and keeps the results for the readers that
 * {@linkplain HistoryReader#useTimelineCache use it}. It changes no result. Several threads may load, or several may
 * read, but not both at the same time.
 */
public interface TimelineCache {
    /** The cache of a history that is in memory. */
    TimelineCache NONE = new TimelineCache() {
        @Override
        public void loadTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {}

        @Override
        public long getAllocatedBytes() {
            return 0;
        }

        @Override
        public void clear() {}
    };

    /** Like {@link HistoryReader#prefetchTimelines}, which is all that a full cache does. */
    void loadTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes);

    long getAllocatedBytes();

    void clear();
}
