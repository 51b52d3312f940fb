package dev.untaint.core.coordinator;

import dev.untaint.core.record.ResubmissionProgress;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of a repair's resubmission.
 *
 * @param result the sum of all shards' progress, once it is done
 */
public record Resubmission(
        long repairId,
        int epoch,
        int requestsPerSecond,
        boolean retryFailed,
        @Nullable ResubmissionProgress result) {}
