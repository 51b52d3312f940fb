package dev.untaint.analysis.replay.message;

import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.protocol.task.ReplyShift;
import org.jspecify.annotations.Nullable;

/**
 * How a callee ends in the corrected history.
 *
 * @param inputDigest the {@link #digestInput} of the binding that it answers
 * @param inputNumbers the first integers of that input, unless it is the original's
 * @param output null if it is the original's
 * @param end has the timestamp of the callee's last step
 * @param sleepFloorMillis of that step; see {@link dev.untaint.model.replay.RerunClock}
 * @param callCount the calls below the callee
 * @param changed the repair changes the callee, or a call below it
 * @param targets of the callee and the calls below it
 * @param isUnrecorded neither a record nor a revision has the callee's last step
 */
public record CallReport(
        State state,
        long inputDigest,
        long[] inputNumbers,
        @Nullable RecordedOutput output,
        StepOrder end,
        long sleepFloorMillis,
        int callCount,
        boolean changed,
        TargetSummary targets,
        boolean isUnrecorded) {
    public enum State {
        REPLIED,
        /** The callee, or a call below it, has stopped, or sleeps beyond the cut. So it does not reply in this pass. */
        STOPPED,
        NOT_INVOKED
    }

    /** Returns this report as the answer to a binding with {@code input}. */
    public CallReport withInput(byte @Nullable [] input) {
        long[] numbers = input == null ? new long[0] : ReplyShift.parseNumbers(input);
        return new CallReport(
                state,
                digestInput(input),
                numbers,
                output,
                end,
                sleepFloorMillis,
                callCount,
                changed,
                targets,
                isUnrecorded);
    }

    public CallReport withOutput(@Nullable RecordedOutput other) {
        return new CallReport(
                state,
                inputDigest,
                inputNumbers,
                other,
                end,
                sleepFloorMillis,
                callCount,
                changed,
                targets,
                isUnrecorded);
    }

    /** Returns 0 exactly if {@code input} is null, which stands for the original's. */
    public static long digestInput(byte @Nullable [] input) {
        return input == null ? 0 : ByteSlice.computeHash(0, input) | 1;
    }

    /** Returns whether {@code report}, or the original's reply if that is null, answers the input of {@code call}. */
    public static boolean isCurrent(@Nullable CallReport report, OutgoingCall call) {
        return (report == null ? 0 : report.inputDigest)
                == digestInput(call.target() == null ? null : call.target().input());
    }
}
