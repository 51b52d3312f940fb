package dev.untaint.model.record;

/**
 * The counts of the resubmission of the repair of {@code epoch}. In a stream's record, only the epoch is used.
 *
 * @param obsoletePosition a shard's cursor in data of schema version 3
 */
public record ResubmissionProgress(
        int epoch, long obsoletePosition, long started, long completed, long failed, long skipped) {
    public static ResubmissionProgress createEmpty(int epoch) {
        return new ResubmissionProgress(epoch, 0, 0, 0, 0, 0);
    }
}
