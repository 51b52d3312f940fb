package dev.untaint.analysis.replay.message;

import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.replay.StepOrder;
import org.jspecify.annotations.Nullable;

/**
 * How a callee ends in the corrected history.
 *
 * @param output null if it is the original's
 * @param end has the timestamp of the callee's last step
 * @param sleepFloorMillis of that step; see {@link dev.untaint.model.replay.RerunClock}
 * @param callCount the calls below the callee
 * @param changed the repair changes the callee, or a call below it
 * @param targets of the callee and the calls below it
 */
public record CallReport(
        State state,
        @Nullable RecordedOutput output,
        StepOrder end,
        long sleepFloorMillis,
        int callCount,
        boolean changed,
        TargetSummary targets) {
    public enum State {
        REPLIED,
        /** The callee, or a call below it, has stopped, or sleeps beyond the cut. So it does not reply in this pass. */
        STOPPED,
        NOT_INVOKED
    }
}
