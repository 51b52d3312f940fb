package dev.untaint.core.coordinator;

import dev.untaint.core.record.ResubmissionProgress;
import org.jspecify.annotations.Nullable;

/**
 * A repair's resubmission in data of schema version 3, which ran undone requests again as new ones.
 *
 * @param result the sum of all shards' progress, once it is done
 */
public record Resubmission(
        long repairId,
        int epoch,
        int requestsPerSecond,
        boolean retryFailed,
        @Nullable ResubmissionProgress result) {}
