package dev.untaint.analysis.fold;

import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.model.record.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A field that has only adds and at_leasts since its first tainted write, in constant memory and without a fold.
 *
 * <p>At any point, the clean value is the real one minus some of the members' deltas. So it is at most the sum of their
 * positive deltas below the lowest real value, and at most the sum of their negative ones above the highest. If no
 * threshold lies in between, no surviving step observes a difference, and the clean value at the end is the real one
 * minus all those deltas. Otherwise the field needs a {@code Timeline}.
 *
 * <p>The summary may be <b>widened</b>: it starts before the first tainted write, where a stored summary does. That
 * can only add values and thresholds, so if the check fails, it is repeated with an exact summary. Not thread-safe.
 */
public final class Counter {
    /** An estimate, with the summary and the entry in a map. */
    public static final int ALLOCATED_BYTES = 240;

    /**
     * Offsets whose records the summary lacks.
     *
     * @param mayWiden whether the summary may also take the records right before {@code fromOffset}
     */
    public record Gap(long fromOffset, long toOffset, boolean mayWiden) {
        Gap(long fromOffset, long toOffset) {
            this(fromOffset, toOffset, false);
        }
    }

    /** The records from the start of a gap to {@code toOffset}. */
    public record Page(long toOffset, int recordCount) {}

    public CounterSummary summary = new CounterSummary();

    /** Disjoint ranges between fromOffset and toOffset, with the first one last. */
    private final List<Gap> gaps = new ArrayList<>(1);

    private long firstTaintOffset;
    private boolean mayWiden = true;
    private long fromOffset;
    private long toOffset;
    private long recordCount;
    private long removedCount;
    private long removedIncrease;
    private long removedDecrease;

    public Counter(long offset) {
        firstTaintOffset = offset;
        fromOffset = offset;
        toOffset = offset;
    }

    /** Leaves out a member's add, once. {@code delta} is small, and {@link #isUnobserved} held before. */
    public void removeAdd(long delta) {
        removedCount++;
        removedIncrease += Math.max(0, delta);
        removedDecrease += Math.max(0, -delta);
    }

    /** Returns whether no record so far can observe a difference. Once false, it stays false. */
    public boolean isUnobserved() {
        return summary.isCounter
                && CounterSummary.isSmall(removedIncrease + removedDecrease)
                && summary.keepsResults(removedIncrease, removedDecrease);
    }

    /** Discards a summary that may be widened, and returns false if there is none. {@link #extend} must follow. */
    public boolean discardWidenedSummary() {
        if (!mayWiden || fromOffset >= firstTaintOffset || !CounterSummary.isSmall(removedIncrease + removedDecrease)) {
            return false;
        }
        mayWiden = false;
        summary = new CounterSummary();
        gaps.clear();
        fromOffset = toOffset;
        firstTaintOffset = toOffset;
        return true;
    }

    public long getFirstTaintOffset() {
        return firstTaintOffset;
    }

    public long getRecordCount() {
        return recordCount;
    }

    /** Adds gaps for what the counter lacks of a range. Returns whether the range has grown. */
    public boolean extend(long startOffset, long endOffset) {
        boolean grows = startOffset < firstTaintOffset || endOffset > toOffset;
        firstTaintOffset = startOffset;
        if (endOffset > toOffset) {
            gaps.addFirst(new Gap(toOffset, endOffset));
            toOffset = endOffset;
        }
        if (startOffset < fromOffset) {
            boolean joins = !gaps.isEmpty() && gaps.getLast().fromOffset == fromOffset;
            gaps.addLast(new Gap(startOffset, joins ? gaps.removeLast().toOffset : fromOffset));
            fromOffset = startOffset;
        }
        return grows;
    }

    public boolean hasGaps() {
        return !gaps.isEmpty();
    }

    /** Requires a gap. */
    public long getFirstGapOffset() {
        return gaps.getLast().fromOffset;
    }

    /** Removes the first gap. The caller passes it to {@link #returnGap}. */
    public Gap takeGap() {
        Gap gap = gaps.removeLast();
        return new Gap(gap.fromOffset, gap.toOffset, mayWiden && gap.fromOffset == fromOffset);
    }

    /** Removes the first {@code count} gaps, after halving the widest while there are fewer. */
    public List<Gap> takeGaps(int count) {
        while (gaps.size() < count) {
            Gap widest = Collections.max(gaps, Comparator.comparingLong(gap -> gap.toOffset - gap.fromOffset));
            long middleOffset = (widest.fromOffset + widest.toOffset) >>> 1;
            int index = gaps.indexOf(widest);
            gaps.set(index, new Gap(widest.fromOffset, middleOffset));
            gaps.add(index, new Gap(middleOffset, widest.toOffset));
        }
        return Stream.generate(gaps::removeLast).limit(count).toList();
    }

    /** Notes that the summary has a {@code page} of {@code gap}. Of several gaps, return the last one first. */
    public void returnGap(Gap gap, Page page) {
        recordCount += page.recordCount;
        fromOffset = Math.min(fromOffset, summary.getFirstOffset());
        if (page.toOffset < gap.toOffset) {
            gaps.addLast(new Gap(page.toOffset, gap.toOffset));
        }
    }

    /** Folds one add for the survivors, and one for the members. There must be no gap. The cause is meaningless. */
    public FoldState fold() {
        long removedSum = removedIncrease - removedDecrease;
        FoldState state = FoldState.createUntainted(Value.ABSENT, Value.ABSENT);
        if (!summary.wasAbsent || summary.addCount > removedCount) {
            state.add(summary.lastValue - removedSum);
        }
        state.skipAdd(Long.MAX_VALUE, FoldState.CURRENT_EPOCH, removedSum);
        return state;
    }
}
