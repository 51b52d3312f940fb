package dev.untaint.core.resubmission;

import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.TraceId;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Decision} with the root call of its undone request, as a log group passes it to the shard. All but the
 * decision is empty if the history lacks the first step.
 */
public record Candidate(
        Decision decision,
        String principal,
        TraceId traceId,
        String key,
        String handler,
        byte[] input,
        @Nullable KeyedRun keyedRun) {}
