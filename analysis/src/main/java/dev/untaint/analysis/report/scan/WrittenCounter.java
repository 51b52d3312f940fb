package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.fold.Counter;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.CounterSummary;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.model.record.Value;
import org.jspecify.annotations.Nullable;

/**
 * A field to which the members have only added. As for the tracer, the history's summaries of such a field then replace
 * its events, of which it may have millions. Thread-safe once all adds are removed.
 */
public final class WrittenCounter {
    static final int ALLOCATED_BYTES = Counter.ALLOCATED_BYTES + 32;

    /** {@code cleanValue} is null if it is the real one. */
    public record State(
            int shardId,
            long version,
            long realValue,
            @Nullable Value cleanValue) {}

    private final Counter counter;
    private long addCount;
    private long signSum;

    WrittenCounter(long offset) {
        counter = new Counter(offset);
    }

    /** Returns false if the field needs a fold. */
    boolean removeAdd(long delta) {
        addCount++;
        signSum += Long.signum(delta);
        counter.removeAdd(delta);
        return counter.isUnobserved();
    }

    /** Returns whether the members' adds cannot cancel out, so that the field is dirty from the first of them on. */
    public boolean staysDirty() {
        return Math.abs(signSum) == addCount;
    }

    /** Returns null if a step may have observed a difference, or has done more than add. */
    synchronized @Nullable State findState(EventLoader loader, FieldName name, long fromOffset, long toOffset) {
        do {
            counter.extend(fromOffset, toOffset);
            while (counter.hasGaps() && counter.isUnobserved()) {
                Counter.Gap gap = counter.takeGap();
                loader.largeRecords.startWindow();
                counter.returnGap(gap, loader.summarizeRecords(name, gap, FieldReplay.PAGE_RECORDS, counter.summary));
            }
        } while (!counter.isUnobserved() && counter.discardWidenedSummary());
        CounterSummary summary = counter.summary;
        if (!counter.isUnobserved()) {
            return null;
        }
        FoldState state = counter.fold();
        return new State(
                summary.lastShardId,
                summary.lastWritePosition,
                summary.lastValue,
                state.isDirty() ? state.getClean() : null);
    }
}
