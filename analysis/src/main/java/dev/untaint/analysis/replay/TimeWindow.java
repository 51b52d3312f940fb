package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Limits how far the folds run ahead of the changes that are still on their way. That bounds the rollbacks, and keeps
 * the records in use close together. No result depends on it. The engine's thread calls it.
 *
 * <p>The window moves forward in <b>slices</b> of about equal work, and other engines may be a few slices ahead.
 * No slice starts while many calls wait for a message or an executor. While
 * most executions are repetitions, this engine folds only up to the <b>lead</b> after the oldest unfinished work of all
 * engines. No limit precedes its engine's oldest work, so the engine that is furthest behind can always go on.
 */
final class TimeWindow {
    private static final long MILLISECOND = Timestamps.createFirst(Ids.START_MILLIS + 1);
    private static final long MAX_SPAN = 86_400_000 * MILLISECOND;
    private static final int PEER_SLICES = 8;

    /** It counts calls and not the time since the oldest, so that one slow shard does not stop the others. */
    private static final long MAX_WAITING_CALLS = 4_096;

    /** A suspect causes about this much work, in all engines and mostly after its slice has ended. */
    private static final int WORK_PER_SUSPECT = 256;

    private static final EngineMessage.WindowLimit NO_LIMIT =
            new EngineMessage.WindowLimit(Long.MAX_VALUE, Long.MAX_VALUE);

    /** An engine that has not reported yet may have work anywhere. */
    private static final EngineMessage.WindowLimit INITIAL_LIMIT = new EngineMessage.WindowLimit(Long.MAX_VALUE, 0);

    /** The lead changes after this many executions. */
    private static final int SAMPLE_EXECUTIONS = 64;

    private static final long MAX_CREDIT = 1 << 16;

    private final EngineMessage.WindowLimit[] peerLimits;
    private final long sliceWork;
    private long sliceEnd;
    private long slice = 100 * MILLISECOND;
    private long workCount;
    private boolean isSliceWhole;
    private long oldestTimestamp = Long.MAX_VALUE;
    private long lead = MAX_SPAN;
    private int generation;

    /** The executions less twice the repetitions, so that a burst of those amid other work leaves the lead alone. */
    private long credit;

    private long sampledExecutions;
    private long sampledRepetitions;
    private EngineMessage.WindowLimit publishedLimit = INITIAL_LIMIT;

    TimeWindow(int ownGroup, int groupCount, long sliceWork) {
        this.sliceWork = sliceWork;
        peerLimits = new EngineMessage.WindowLimit[groupCount];
        Arrays.fill(peerLimits, INITIAL_LIMIT);
        peerLimits[ownGroup] = NO_LIMIT;
    }

    /** Returns the last timestamp that may be folded. */
    long getEnd() {
        return Math.min(sliceEnd, getLimit());
    }

    /** Returns the last timestamp at which a call may run speculatively. */
    long getLeadEnd() {
        long oldest = findOldestOfAll();
        return lead == MAX_SPAN || oldest == Long.MAX_VALUE ? Long.MAX_VALUE : oldest + lead;
    }

    /** Takes the timestamp of the first fold that waits or call that runs, or {@link Long#MAX_VALUE}. */
    void setOldestTimestamp(long timestamp) {
        oldestTimestamp = timestamp;
    }

    /** Changes when the lead shrinks, so that a single rollback of any length shrinks it only once. */
    int getGeneration() {
        return generation;
    }

    void setPeerLimit(int group, EngineMessage.WindowLimit limit) {
        peerLimits[group] = limit;
    }

    /** {@code firstTimestamp} is that of the first fold that waits, or {@link Long#MAX_VALUE}. */
    boolean canReach(long firstTimestamp, long waitingCount) {
        return firstTimestamp != Long.MAX_VALUE
                && firstTimestamp <= getLimit()
                && (waitingCount < MAX_WAITING_CALLS || firstTimestamp <= findOldestOfAll());
    }

    /** Adds a slice that starts at {@code firstTimestamp}, which it {@link #canReach}. */
    void addSlice(long firstTimestamp) {
        if (workCount > 2 * sliceWork) {
            slice = Math.max(MILLISECOND, slice / (workCount / sliceWork));
        } else if (workCount < sliceWork / 2 && isSliceWhole) {
            slice = Math.min(MAX_SPAN, 2 * slice);
        }
        workCount = 0;
        sliceEnd = Math.min(firstTimestamp + slice, getLimit());
        isSliceWhole = sliceEnd == firstTimestamp + slice;
    }

    /** Counts a round's work, and ends a slice at {@code firstTimestamp} if it has turned out to be dense. */
    void addWork(long work, long suspectCount, long firstTimestamp) {
        workCount += work + WORK_PER_SUSPECT * suspectCount;
        if (workCount > 8 * sliceWork && firstTimestamp > sliceEnd - slice && firstTimestamp < sliceEnd) {
            slice = Math.max(MILLISECOND, firstTimestamp - (sliceEnd - slice));
            sliceEnd = firstTimestamp;
            workCount = sliceWork;
        }
    }

    /** Takes the engine's totals: all executions, and those that repeat a rerun of the same generation. */
    void adaptLead(long executionCount, long repetitionCount) {
        long executions = executionCount - sampledExecutions;
        long repetitions = repetitionCount - sampledRepetitions;
        if (executions < SAMPLE_EXECUTIONS || oldestTimestamp == Long.MAX_VALUE) {
            return;
        }
        sampledExecutions = executionCount;
        sampledRepetitions = repetitionCount;
        credit = Math.min(MAX_CREDIT, credit + executions - 2 * repetitions);
        if (credit < 0) {
            credit = 0;
            lead = Math.clamp(sliceEnd - findOldestOfAll(), 0, lead) / 4;
            generation++;
        } else if (4 * repetitions < executions) {
            lead = Math.min(MAX_SPAN, lead + lead / 4 + MILLISECOND);
        }
    }

    /** Returns whether another engine has reported a fold that waits. */
    boolean hasLimitingPeer() {
        return Arrays.stream(peerLimits).anyMatch(limit -> limit.timestamp() != Long.MAX_VALUE);
    }

    /** The successor of a failed engine lacks the last limit. */
    void resetPublishedLimit() {
        publishedLimit = INITIAL_LIMIT;
    }

    boolean hasPublished() {
        return !publishedLimit.equals(INITIAL_LIMIT);
    }

    /** Returns the limit that the other engines must get, or null if they have it. */
    EngineMessage.@Nullable WindowLimit updateLimit(long firstTimestamp, boolean isSaturated) {
        long start = isSaturated ? sliceEnd : Math.max(sliceEnd, firstTimestamp);
        var limit = new EngineMessage.WindowLimit(
                start == Long.MAX_VALUE ? start : start + PEER_SLICES * slice, oldestTimestamp);
        if (limit.equals(publishedLimit)) {
            return null;
        }
        publishedLimit = limit;
        return limit;
    }

    private long getLimit() {
        long limit = getLeadEnd();
        for (EngineMessage.WindowLimit peerLimit : peerLimits) {
            limit = Math.min(limit, peerLimit.timestamp());
        }
        return limit;
    }

    /** Returns the timestamp of the oldest unfinished work of all engines, or {@link Long#MAX_VALUE}. */
    long findOldestOfAll() {
        long oldest = oldestTimestamp;
        for (EngineMessage.WindowLimit peerLimit : peerLimits) {
            oldest = Math.min(oldest, peerLimit.oldestTimestamp());
        }
        return oldest;
    }
}
