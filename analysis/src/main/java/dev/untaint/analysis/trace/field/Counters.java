package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.Counter;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.FieldQueue;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.analysis.trace.read.KeyScans;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The {@link Counter}s of one partition, by row. One thread uses it at a time. */
final class Counters {
    private static final int MIN_PAGE_RECORDS = 256;
    private static final int MAX_PAGE_RECORDS = 4_096;

    /** A counter with this many records is loaded by all threads. */
    private static final int PARALLEL_LOAD_RECORDS = 8 * MAX_PAGE_RECORDS;

    /** A counter that waits for {@link Partitions} to load it. */
    record Unloaded(FieldName name, Counter counter) {}

    final List<Unloaded> unloaded = new ArrayList<>();

    private final TraceContext context;
    private final FieldTable table;
    private final FieldQueue queue;
    private final Fold fold;
    private final Compensations compensations;
    private final Int2ObjectOpenHashMap<Counter> countersByRow = new Int2ObjectOpenHashMap<>();

    Counters(TraceContext context, FieldTable table, FieldQueue queue, Fold fold, Compensations compensations) {
        this.context = context;
        this.table = table;
        this.queue = queue;
        this.fold = fold;
        this.compensations = compensations;
    }

    boolean contains(int row) {
        return countersByRow.containsKey(row);
    }

    /** Starts a counter with a field's first write, if that is possible. */
    void addField(int row, long offset, long delta) {
        if (isCountable(offset, delta)) {
            Counter counter = new Counter(offset);
            counter.removeAdd(delta);
            countersByRow.put(row, counter);
        }
    }

    /** Registers a further write of a member, and queues the field. Returns false if it is no counter. */
    boolean addWrite(int row, long offset, long delta) {
        Counter counter = countersByRow.get(row);
        if (counter == null) {
            return false;
        }
        boolean isCountable = isCountable(offset, delta);
        if (isCountable) {
            counter.removeAdd(delta);
            if (counter.isUnobserved()) {
                // Only the compensation changes, so many adds can share one update at the end of the sweep.
                queue.add(row, offset < counter.getFirstTaintOffset() ? offset : context.endOffset - 1);
                return true;
            }
        }
        if (!isCountable || !counter.discardWidenedSummary()) {
            countersByRow.remove(row);
        }
        queue.add(row, table.get(row, FieldTable.Column.START_OFFSET));
        return true;
    }

    /**
     * Loads a counter's next records. Then its compensation is current, or it is queued again.
     *
     * @return false if the field is no counter, or has ceased to be one, and needs a fold
     */
    boolean advance(int row) {
        Counter counter = countersByRow.get(row);
        if (counter == null) {
            return false;
        }
        long startOffset = table.get(row, FieldTable.Column.START_OFFSET);
        boolean isExtended = counter.extend(startOffset, context.endOffset);
        fold.addWork(1);
        boolean isScanned = false;
        if ((isExtended || counter.hasGaps()) && counter.isUnobserved()) {
            FieldName name = table.getName(row);
            isScanned = isExtended && fold.keyScans.findNext(table.getKeyRow(row), name, startOffset) != KeyScans.NONE;
            if (!isScanned && counter.hasGaps()) {
                loadPage(name, counter);
            }
        }
        if (!isScanned && counter.summary.isCounter && !counter.isUnobserved() && counter.discardWidenedSummary()) {
            queue.add(row, startOffset);
            return true;
        }
        if (isScanned || !counter.isUnobserved()) {
            countersByRow.remove(row);
            return false;
        }
        if (counter.hasGaps()) {
            queue.add(row, counter.getFirstGapOffset());
        } else {
            compensations.update(row, counter, context.job.scope() != null);
        }
        return true;
    }

    /** Leaves the fields with few records to folds, which need no memory between their runs. */
    void dropSmallCounters() {
        countersByRow
                .values()
                .removeIf(counter -> Math.max(counter.getRecordCount(), counter.summary.addCount) < MIN_PAGE_RECORDS);
        countersByRow.trim();
    }

    long getAllocatedBytes() {
        return (long) countersByRow.size() * Counter.ALLOCATED_BYTES;
    }

    /** Recorded values up to an earlier repair's commit may have writes that it has undone. */
    private boolean isCountable(long offset, long delta) {
        return delta != MemberWrites.NO_DELTA && offset >= context.earlierClosures.getEndOffset();
    }

    private void loadPage(FieldName name, Counter counter) {
        int maxCount = Math.clamp(counter.getRecordCount() * 3, MIN_PAGE_RECORDS, MAX_PAGE_RECORDS);
        Counter.Gap gap = counter.takeGap();
        Counter.Page page = fold.loader.summarizeRecords(name, gap, maxCount, counter.summary);
        counter.returnGap(gap, page);
        fold.addWork(page.recordCount());
        if (page.recordCount() == maxCount
                && counter.getRecordCount() >= PARALLEL_LOAD_RECORDS
                && counter.hasGaps()
                && fold.loader.largeRecords.isWindowEmpty()) {
            unloaded.add(new Unloaded(name, counter));
        }
    }
}
