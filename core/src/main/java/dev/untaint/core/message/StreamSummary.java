package dev.untaint.core.message;

/**
 * The state of a shard as of the last record of an append. It lets the group answer without reading records.
 *
 * @param epoch the epoch of the last activation
 * @param finishedEpoch the last epoch that the shard has finished
 * @param changedFields the fields that the repair of {@code epoch} has changed so far
 * @param longestHoldMillis the longest time that a fence for {@code epoch} held a call
 */
public record StreamSummary(
        long pendingSends,
        long pendingEffects,
        int epoch,
        int finishedEpoch,
        long changedFields,
        long longestHoldMillis) {
    public static final StreamSummary EMPTY = new StreamSummary(0, 0, 0, 0, 0, 0);
}
