package dev.untaint.core.record;

import dev.untaint.core.codec.Tag;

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

    /** The ordinals are part of the format. */
    enum SkipReason {
        MARKED,
        PARENT_UNDONE,
        NOT_RESUBMITTABLE,
        ORIGINAL_FAILED,
        WRITE_CONFLICT,
        PRINCIPAL_CONTAINED,
        HISTORY_EXPIRED,
        TOO_LARGE
    }
}
