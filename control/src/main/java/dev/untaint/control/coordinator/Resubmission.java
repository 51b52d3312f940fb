package dev.untaint.control.coordinator;

import dev.untaint.model.codec.Since;
import dev.untaint.model.record.ResubmissionProgress;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of a repair's resubmission.
 *
 * @param result the sum of all shards' progress, once it is done
 * @param firstStartMillis no resubmission of the repair started before this time; 0 if it is unknown
 */
public record Resubmission(
        long repairId,
        int epoch,
        int requestsPerSecond,
        boolean retryFailed,
        @Nullable ResubmissionProgress result,
        @Since(8) long firstStartMillis) {}
