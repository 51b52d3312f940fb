package dev.untaint.analysis.trace.closure;

import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one bounded call of the tracer.
 *
 * @param found the new members that this tracer found, start times and dependencies, which the other groups need
 * @param added all new members, whoever found them
 * @param chunks at most one for each ready feed
 * @param idle all input is traced. Only feeds may be left.
 * @param unsentFeeds shards with items that no chunk has carried yet
 * @param shardsWithWork shards that have a compensation or a member's effect
 * @param evaluatingShards shards with a compensation of which only they can tell whether it can be applied
 * @param firstOffset the offset of the first write of a member, or {@link Long#MAX_VALUE}
 * @param bases those of the closure, if the tracer is idle and they can be saved
 * @param refusal why the repair is impossible, for the administrator; else empty
 * @param provisionalRefusal why the repair is impossible unless another group sends a further batch; else empty
 */
public record TraceOutput(
        List<MemberBatch> found,
        List<MemberBatch> added,
        List<Chunk> chunks,
        boolean idle,
        List<Integer> unsentFeeds,
        List<Integer> shardsWithWork,
        List<Integer> evaluatingShards,
        long firstOffset,
        @Nullable List<FieldBase> bases,
        TraceCounts counts,
        String refusal,
        String provisionalRefusal) {
    /** Stands for the output before the first call. */
    public static final TraceOutput NONE = createRefusal("");

    /** Returns an output that has nothing but {@code refusal}. */
    public static TraceOutput createRefusal(String refusal) {
        return new TraceOutput(
                List.of(),
                List.of(),
                List.of(),
                false,
                List.of(),
                List.of(),
                List.of(),
                Long.MAX_VALUE,
                null,
                TraceCounts.ZERO,
                refusal,
                "");
    }

    /** {@code items} is encoded by {@link FeedItem#CHUNK_CODEC}, and has about 64 KiB at most, or one large item. */
    public record Chunk(int shardId, byte[] items) {}
}
