package dev.untaint.protocol.message;

import dev.untaint.model.codec.Since;
import dev.untaint.model.repair.Finding;
import java.util.List;

/**
 * The state of a shard as of the last record of an append. It lets the group answer without reading records.
 *
 * @param epoch the epoch of the last activation
 * @param finishedEpoch the last epoch that the shard has finished
 * @param changedFields the fields that the repair of {@code epoch} has changed so far
 * @param longestHoldMillis the longest time that a fence for {@code epoch} held a call
 * @param heldWork the findings about what repairs have left held or changed
 */
public record StreamSummary(
        long pendingSends,
        long pendingEffects,
        int epoch,
        int finishedEpoch,
        long changedFields,
        long longestHoldMillis,
        @Since(9) List<Finding> heldWork) {
    public static final StreamSummary EMPTY = new StreamSummary(0, 0, 0, 0, 0, 0, List.of());
}
