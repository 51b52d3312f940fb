package dev.untaint.model.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.step.OpComparison;
import java.util.List;

/**
 * One step of a {@link CallExecution}, with all that it depends on.
 *
 * @param replies for the calls of the previous step
 * @param ops as in a step record, but a get has no version, and the values before a write and after an apply are
 *     meaningless
 * @param observedFields the value before the step, of each field whose value an op other than a get_all has returned,
 *     or that the step has updated before a get_all
 * @param scanDigest of the other fields that a get_all has returned, else 0
 * @param derivedTimeMillis the result of {@code now()} if the step has no timestamp of its own and reads it, else 0
 * @param calls with which the step ends
 */
public record ExecutedStep(
        List<RecordedOutput> replies,
        List<Op> ops,
        List<ResumePoint.ObservedField> observedFields,
        long scanDigest,
        long derivedTimeMillis,
        List<OutgoingCall> calls) {
    public static final ExecutedStep EMPTY = new ExecutedStep(List.of(), List.of(), List.of(), 0, 0, List.of());

    /** Returns whether the handler saw and did the same in both steps. */
    public boolean isEquivalent(ExecutedStep other) {
        return scanDigest == other.scanDigest
                && derivedTimeMillis == other.derivedTimeMillis
                && observedFields.equals(other.observedFields)
                && OpComparison.areSameActions(ops, other.ops)
                && OpComparison.matchAll(replies, other.replies, OpComparison::isSameOutput)
                && OpComparison.matchAll(calls, other.calls, OutgoingCall::isEquivalent);
    }
}
