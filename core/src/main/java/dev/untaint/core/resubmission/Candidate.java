package dev.untaint.core.resubmission;

import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An undone request, as its log group offers it to its shard.
 *
 * @param position that of its first step
 * @param plan absent exactly if {@code skipReason} is present
 */
public record Candidate(
        long position,
        RequestInfo original,
        String key,
        String handler,
        @Nullable SkipReason skipReason,
        @Nullable Plan plan) {
    /** {@code sender} is the request that sent the original, if its record is known. The rest fills a {@link Rerun}. */
    public record Plan(
            byte[] input,
            @Nullable RequestInfo sender,
            long originalMillis,
            List<Rerun.PriorPosition> writes,
            List<Rerun.PriorEffect> effects) {}
}
