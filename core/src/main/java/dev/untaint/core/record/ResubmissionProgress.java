package dev.untaint.core.record;

/**
 * The counts of the resubmission of the repair of {@code epoch}. In a stream's record, only the epoch is used.
 *
 * @param obsoletePosition a shard's cursor in data of schema version 3
 */
public record ResubmissionProgress(
        int epoch, long obsoletePosition, long started, long completed, long failed, long skipped) {
    /** The result of a resubmission that an upgrade has interrupted. */
    public static final ResubmissionProgress UNKNOWN = new ResubmissionProgress(0, 0, 0, 0, 0, 0);
}
