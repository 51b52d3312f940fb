package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallState;
import dev.untaint.model.replay.Difference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reruns of one partition wait in the engine's backlog, and counts the others for it. A rerun is a
 * <b>repetition</b> if another request has invalidated the call's previous rerun. One that follows from a new input or
 * reply within its request never waits, so a request that has started again runs to its end. One thread uses it at a
 * time.
 */
public final class RepeatedReruns {
    /** The waste of an earlier batch says nothing about the present size, so a long rollback shrinks that only once. */
    private static final int RECENT_BATCHES = 64;

    /** This list and the counts are those since the last {@link #reset}. */
    public final List<CallState> deferredCalls = new ArrayList<>();

    public long firstCount;

    /** The repetitions that have not waited. */
    public long allowedCount;

    /** The repetitions that the backlog has released. */
    public long releasedCount;

    /** The recently released repetitions that have become invalid. */
    public long wastedCount;

    /** Of all time. It leaves out the calls that last ran before {@link #windowGeneration}. */
    public long repetitionCount;

    public int windowGeneration;

    private long maxAllowedCount;
    private short batchNumber;

    /** Lets {@code allowance} further repetitions start without waiting. {@code lastBatchNumber} is the backlog's. */
    public void reset(long allowance, short lastBatchNumber) {
        batchNumber = lastBatchNumber;
        deferredCalls.clear();
        firstCount = 0;
        allowedCount = 0;
        releasedCount = 0;
        wastedCount = 0;
        maxAllowedCount = allowance;
    }

    /** Lets the next evaluation of {@code call} run it. */
    public static void releaseCall(CallState call) {
        call.deferred = false;
        call.released = true;
    }

    /**
     * Returns whether the rerun of {@code data} may start. Otherwise the backlog schedules the call later.
     *
     * @param difference that of the call's last execution, or null if that is valid so far
     */
    boolean tryStartRerun(CallData data, @Nullable Difference difference) {
        boolean isFromOtherRequest = data.speculative || isFromOtherRequest(data, difference);
        if (data.rerun != null && isFromOtherRequest && !data.speculative && !tryStartRepetition(data.call)) {
            return false;
        }
        countRerun(data, isFromOtherRequest);
        return true;
    }

    /** Takes a rerun that starts. */
    void countRerun(CallData data, boolean isFromOtherRequest) {
        if (data.rerun == null) {
            firstCount++;
        } else if ((isFromOtherRequest || data.call.hasSpeculated)
                && data.call.windowGeneration == (short) windowGeneration) {
            repetitionCount++;
        }
        data.call.hasSpeculated = data.speculative;
        data.call.windowGeneration = (short) windowGeneration;
    }

    private boolean tryStartRepetition(CallState call) {
        wastedCount += call.batchNumber != 0 && (char) (batchNumber - call.batchNumber) < RECENT_BATCHES ? 1 : 0;
        call.batchNumber = call.released ? batchNumber : 0;
        if (call.released) {
            releasedCount++;
        } else if (!call.deferred && allowedCount < maxAllowedCount) {
            allowedCount++;
        } else if (!call.deferred) {
            deferredCalls.add(call);
            call.deferred = true;
        }
        return !call.deferred;
    }

    private static boolean isFromOtherRequest(CallData data, @Nullable Difference difference) {
        return difference != null
                && (difference.kind() == Difference.Kind.FIELD
                        || (difference.kind() == Difference.Kind.INPUT && data.isChildRoot()));
    }
}
