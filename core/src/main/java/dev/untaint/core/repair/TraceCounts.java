package dev.untaint.core.repair;

/** The size of a repair. Members are those of all groups; fields and effects are those of one group, or a sum. */
public record TraceCounts(long markedRequests, long taintedRequests, long dirtyFields, long effects) {
    public static final TraceCounts ZERO = new TraceCounts(0, 0, 0, 0);

    /** Combines the counts of two groups. */
    public TraceCounts merge(TraceCounts other) {
        return new TraceCounts(
                Math.max(markedRequests, other.markedRequests),
                Math.max(taintedRequests, other.taintedRequests),
                dirtyFields + other.dirtyFields,
                effects + other.effects);
    }
}
