package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Collects fields whose timelines are about to be read, so that the disk gets all reads at once. Not thread-safe. */
public final class TimelinePrefetch {
    private record Batch(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {
        Batch(boolean summarizes) {
            this(new LongArrayList(), new LongArrayList(), summarizes);
        }

        void add(long term, long fromOffset) {
            terms.add(term);
            fromOffsets.add(fromOffset);
        }

        void flush(HistoryReader reader) {
            if (!terms.isEmpty()) {
                reader.prefetchTimelines(terms, fromOffsets, summarizes);
                terms.clear();
                fromOffsets.clear();
            }
        }
    }

    private final Batch foldedFields = new Batch(false);
    private final Batch counters = new Batch(true);
    private final Batch keyScans = new Batch(false);

    public void addField(long keyTerm, long fieldTerm, long fromOffset, boolean isCounter) {
        (isCounter ? counters : foldedFields).add(fieldTerm, fromOffset);
        keyScans.add(Terms.ofKeyScans(keyTerm), fromOffset);
    }

    public void flush(HistoryReader reader) {
        foldedFields.flush(reader);
        counters.flush(reader);
        keyScans.flush(reader);
    }
}
