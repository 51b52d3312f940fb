package dev.untaint.core.record;

import java.util.List;

/**
 * What a resubmitted request, its calls and its descendants know of the undone request that they replace. "The
 * original" includes its descendants.
 *
 * @param epoch the repair that undid the original
 * @param requestId the resubmitted request
 * @param originalMillis the time of the original's first step
 * @param writes one for each field that the original wrote
 * @param effects all that the original emitted
 */
public record Rerun(
        int epoch,
        long originalId,
        long requestId,
        long originalMillis,
        List<PriorWrite> writes,
        List<PriorEffect> effects) {
    /** The call path of the step that sends a resubmitted request. No handler ran for that step. */
    public static final String SENDER_PATH = "-1";

    /** The position of the original's first write to the field with the index term {@code fieldTerm}. */
    public record PriorWrite(long fieldTerm, long position) {}

    /** {@code typeDigest} covers the service and the effect type. */
    public record PriorEffect(long typeDigest, long payloadDigest, EffectStatus status) {}

    /** Returns 0 if the original did not write the field. */
    public long findPosition(long fieldTerm) {
        for (PriorWrite write : writes) {
            if (write.fieldTerm == fieldTerm) {
                return write.position;
            }
        }
        return 0;
    }
}
