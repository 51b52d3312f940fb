package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.trace.collection.Quantiles;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Collects fields whose timelines are about to be read, so that the disk gets all reads at once. Not thread-safe. */
public final class TimelinePrefetch {
    /** The lists are outside the memory budget, so they shrink to this capacity when they are cleared. */
    private static final int MAX_RETAINED_TERMS = 1_024;

    /** See {@link HistoryReader#prefetchTimelines}. */
    interface Target {
        void loadTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes);
    }

    private record Batch(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {
        Batch(boolean summarizes) {
            this(new LongArrayList(), new LongArrayList(), summarizes);
        }

        void add(long term, long fromOffset) {
            terms.add(term);
            fromOffsets.add(fromOffset);
        }

        void loadRange(long minTerm, long maxTerm, Target target) {
            Batch part = new Batch(summarizes);
            long[] elements = terms.elements();
            for (int index = 0, size = terms.size(); index < size; index++) {
                long term = elements[index];
                if (Long.compareUnsigned(term - minTerm, maxTerm - minTerm) <= 0) {
                    part.add(term, fromOffsets.getLong(index));
                }
            }
            part.load(target);
        }

        void load(Target target) {
            if (!terms.isEmpty()) {
                target.loadTimelines(terms, fromOffsets, summarizes);
            }
        }
    }

    private final Batch foldedFields = new Batch(false);
    private final Batch counters = new Batch(true);
    private final Batch keyScans = new Batch(false);
    private final List<Batch> batches = List.of(counters, foldedFields, keyScans);

    public void addField(long keyTerm, long fieldTerm, long fromOffset, boolean isCounter) {
        (isCounter ? counters : foldedFields).add(fieldTerm, fromOffset);
        keyScans.add(Terms.ofKeyScans(keyTerm), fromOffset);
    }

    public void flush(HistoryReader reader) {
        batches.forEach(batch -> batch.load(reader::prefetchTimelines));
        clear();
    }

    int getFieldCount() {
        return keyScans.terms.size();
    }

    void moveFrom(TimelinePrefetch source) {
        for (int index = 0; index < batches.size(); index++) {
            batches.get(index).terms.addAll(source.batches.get(index).terms);
            batches.get(index).fromOffsets.addAll(source.batches.get(index).fromOffsets);
        }
        source.clear();
    }

    /** Returns tasks that each pass one of up to {@code rangeCount} ranges of one kind of terms to {@code target}. */
    List<Runnable> createTasks(int rangeCount, Target target) {
        List<Runnable> tasks = new ArrayList<>();
        for (Batch batch : batches) {
            if (batch.terms.isEmpty()) {
                continue;
            }
            var ranges = new Quantiles(batch.terms.elements(), batch.terms.size(), rangeCount);
            for (int range = 0; range < rangeCount; range++) {
                long minTerm = ranges.getMinValue(range);
                long maxTerm = ranges.getMaxValue(range);
                if (minTerm <= maxTerm) {
                    tasks.add(() -> batch.loadRange(minTerm, maxTerm, target));
                }
            }
        }
        return tasks;
    }

    void clear() {
        for (Batch batch : batches) {
            batch.terms.clear();
            batch.terms.trim(MAX_RETAINED_TERMS);
            batch.fromOffsets.clear();
            batch.fromOffsets.trim(MAX_RETAINED_TERMS);
        }
    }
}
