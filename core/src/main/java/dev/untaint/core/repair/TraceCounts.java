package dev.untaint.core.repair;

import dev.untaint.core.codec.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The size of a repair. Members are those of all groups; the other counts are those of one group, or a sum.
 *
 * @param taintedRequests the requests that the repair removes, including the marked ones
 * @param replay present if the replay engine computes the repair
 * @param markedPinnedWrites the writes of marked requests that stay, because their fields are pinned
 */
public record TraceCounts(
        long markedRequests,
        long taintedRequests,
        long dirtyFields,
        long effects,
        @Since(4) @Nullable ReplayCounts replay,
        @Since(4) long markedPinnedWrites) {
    public static final TraceCounts ZERO = new TraceCounts(0, 0, 0, 0);

    /** Creates the counts of a tracer. */
    public TraceCounts(long markedRequests, long taintedRequests, long dirtyFields, long effects) {
        this(markedRequests, taintedRequests, dirtyFields, effects, null);
    }

    /** Creates the counts of a repair that keeps no marked write. */
    public TraceCounts(
            long markedRequests, long taintedRequests, long dirtyFields, long effects, @Nullable ReplayCounts replay) {
        this(markedRequests, taintedRequests, dirtyFields, effects, replay, 0);
    }

    /** Combines the counts of two groups. */
    public TraceCounts merge(TraceCounts other) {
        return new TraceCounts(
                Math.max(markedRequests, other.markedRequests),
                Math.max(taintedRequests, other.taintedRequests),
                dirtyFields + other.dirtyFields,
                effects + other.effects,
                replay == null
                        ? other.replay
                        : replay.merge(Objects.requireNonNullElse(other.replay, ReplayCounts.ZERO)),
                markedPinnedWrites + other.markedPinnedWrites);
    }
}
