package dev.untaint.core.resubmission;

import dev.untaint.core.codec.Tag;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import org.jspecify.annotations.Nullable;

/** What the scheduler orders a shard to do with one undone request. */
public sealed interface Decision {
    long originalId();

    int shardId();

    /** {@code sender} sent the original, if its record is known. The shard assigns the ids of {@code rerun}. */
    @Tag(0)
    record Run(long originalId, int shardId, @Nullable RequestInfo sender, Rerun rerun) implements Decision {}

    @Tag(1)
    record Skip(long originalId, int shardId, SkipReason reason) implements Decision {}

    /** Returns whether {@code result} leaves nothing to do. A request that has run is never run or skipped again. */
    default boolean isSatisfiedBy(@Nullable ResubmissionResult result) {
        return result instanceof ResubmissionResult.Ran
                || (result instanceof ResubmissionResult.Skipped skipped
                        && this instanceof Skip skip
                        && skipped.reason() == skip.reason());
    }
}
