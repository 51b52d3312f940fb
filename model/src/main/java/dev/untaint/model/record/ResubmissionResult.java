package dev.untaint.model.record;

import dev.untaint.model.codec.Tag;

/** What a resubmission did with one undone request. */
public sealed interface ResubmissionResult {
    long originalId();

    String key();

    String handler();

    @Tag(0)
    record Ran(long originalId, String key, String handler, long requestId, Outcome outcome)
            implements ResubmissionResult {}

    @Tag(1)
    record Skipped(long originalId, String key, String handler, SkipReason reason) implements ResubmissionResult {}

    /** A descendant of the resubmitted request {@code requestId} has ended. */
    @Tag(2)
    record DescendantEnded(
            long originalId, String key, String handler, long requestId, long descendantId, Outcome outcome)
            implements ResubmissionResult {
        /** One that a later repair has dropped belongs to that repair's lists. */
        public boolean hasFailed() {
            return outcome != Outcome.OK && outcome != Outcome.REQUEST_UNDONE;
        }
    }

    /** The ordinals are part of the format. */
    enum SkipReason {
        MARKED,
        PARENT_UNDONE,
        NOT_RESUBMITTABLE,
        ORIGINAL_FAILED,
        WRITE_CONFLICT,
        PRINCIPAL_CONTAINED,
        HISTORY_EXPIRED,
        TOO_LARGE,
        ORIGINAL_INTERRUPTED,
        DESCENDANT_MARKED,
        ORDER_CONFLICT,
        DEPENDENCY_SKIPPED,
        DEPENDENCY_PENDING,
        RETRY_PENDING,
        RESULT_UNKNOWN;
    }
}
