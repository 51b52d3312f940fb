package dev.untaint.model.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.step.OpComparison;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step of a {@link CallExecution}, with all that it depends on.
 *
 * @param replies for the calls of the previous step
 * @param ops as in a step record, but a get has no version, and the values before a write and after an apply are
 *     meaningless
 * @param observedFields the value before the step, of each field whose value an op other than a get_all has returned,
 *     or that the step has updated before a get_all
 * @param scanDigest of the other fields that a get_all has returned, else 0
 * @param derivedTimeMillis the step's time if that is not its corresponding step's, else 0. It is also 0 if the step
 *     does not read the time, and no corresponding step has a timestamp.
 * @param calls with which the step ends
 * @param shift null in all steps that release 0.3.0 has run, for which steps corresponded by their index
 */
public record ExecutedStep(
        List<RecordedOutput> replies,
        List<Op> ops,
        List<ResumePoint.ObservedField> observedFields,
        long scanDigest,
        long derivedTimeMillis,
        List<OutgoingCall> calls,
        @Nullable StepShift shift) {
    public static final ExecutedStep EMPTY = new ExecutedStep(List.of(), List.of(), List.of(), 0, 0, List.of());

    public ExecutedStep(
            List<RecordedOutput> replies,
            List<Op> ops,
            List<ResumePoint.ObservedField> observedFields,
            long scanDigest,
            long derivedTimeMillis,
            List<OutgoingCall> calls) {
        this(replies, ops, observedFields, scanDigest, derivedTimeMillis, calls, null);
    }

    public ExecutedStep withShift(@Nullable StepShift newShift) {
        return Objects.equals(shift, newShift)
                ? this
                : new ExecutedStep(replies, ops, observedFields, scanDigest, derivedTimeMillis, calls, newShift);
    }

    /** Returns whether the handler saw and did the same in both steps. */
    public boolean isEquivalent(ExecutedStep other) {
        return scanDigest == other.scanDigest
                && derivedTimeMillis == other.derivedTimeMillis
                && Objects.equals(shift, other.shift)
                && observedFields.equals(other.observedFields)
                && OpComparison.areSameActions(ops, other.ops)
                && OpComparison.matchAll(replies, other.replies, OpComparison::isSameOutput)
                && OpComparison.matchAll(calls, other.calls, OutgoingCall::isEquivalent);
    }
}
