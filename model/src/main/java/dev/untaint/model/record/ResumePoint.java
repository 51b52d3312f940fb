package dev.untaint.model.record;

import java.util.List;
import java.util.Objects;

/**
 * What a step of a resumable call records, so that the call can continue after it without the history.
 *
 * @param recordIndex the number of the call's earlier records
 * @param callCount the calls that the call's subtree has made so far
 * @param mayHaveOutputs false only if the subtree has written, sent and emitted nothing so far
 * @param suspensionDigest the {@link Suspension#digest} with which the step ends, or 0 for the last step
 * @param observedFields the present fields that a step other than the last has read, and not written
 */
public record ResumePoint(
        CallOwner owner,
        int recordIndex,
        int callCount,
        boolean mayHaveOutputs,
        int suspensionDigest,
        List<ObservedField> observedFields) {
    /** The most records of one resumable call. Its last one deletes all others from the store in one write. */
    public static final int MAX_RECORD_COUNT = 100_000;

    public ResumePoint {
        Objects.checkIndex(recordIndex, MAX_RECORD_COUNT);
    }

    public record ObservedField(String field, Value value) {}
}
