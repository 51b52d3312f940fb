package dev.untaint.model.replay;

import dev.untaint.model.id.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code now()} for the steps of one call in a corrected history. The executor runs the handler with it, and
 * the engine validates the result with it. Not thread-safe.
 *
 * <p>The time does not fall within a call. A new sleep sets the <b>sleep floor</b> to the time of its end, which
 * callers and callees pass on. Recorded times may fall by the clocks' skew, so they stay while a call follows its
 * original.
 */
public final class RerunClock {
    private long sleepFloorMillis;
    private long floorMillis;
    private long timeMillis;
    private long originalMillis;
    private boolean hasDiverged;

    /** Takes the sleep floor of the caller, or of a callee that has replied. */
    public void raiseSleepFloor(long millis) {
        sleepFloorMillis = Math.max(sleepFloorMillis, millis);
    }

    public long getSleepFloorMillis() {
        return sleepFloorMillis;
    }

    /** {@code recordedMillis} is the time of the corresponding step if that has a timestamp, and else 0. */
    public void startStep(@Nullable StepShift shift, long recordedMillis, long timestamp) {
        if (shift != null && shift.sleepMillis() > 0) {
            raiseSleepFloor(timeMillis + shift.sleepMillis());
        }
        hasDiverged |= shift != null;
        originalMillis = recordedMillis;
        timeMillis = Math.max(
                recordedMillis != 0 ? recordedMillis : Timestamps.getTimeMillis(timestamp),
                Math.max(sleepFloorMillis, hasDiverged ? floorMillis : 0));
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the step's {@link ExecutedStep#derivedTimeMillis}. */
    public long endStep(boolean hasReadTime) {
        if (originalMillis == 0 && !hasReadTime) {
            return 0;
        }
        floorMillis = Math.max(floorMillis, timeMillis);
        hasDiverged |= timeMillis != originalMillis;
        return timeMillis == originalMillis ? 0 : timeMillis;
    }
}
