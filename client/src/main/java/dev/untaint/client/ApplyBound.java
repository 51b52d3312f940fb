package dev.untaint.client;

import org.jspecify.annotations.Nullable;

/** How far a closure may outgrow the plan that was reviewed. A null member has the server's default. */
public record ApplyBound(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        boolean unbounded,
        boolean keepPinnedWrites) {
    public static final ApplyBound NONE = new ApplyBound(null, null, null, false);

    public ApplyBound(
            @Nullable Long reviewedRequests,
            @Nullable Double marginPercent,
            @Nullable Long maxTaintedRequests,
            boolean unbounded) {
        this(reviewedRequests, marginPercent, maxTaintedRequests, unbounded, false);
    }

    /** Adds the confirmation that pinned fields keep the writes of marked requests. */
    public ApplyBound withPinnedWritesKept() {
        return new ApplyBound(reviewedRequests, marginPercent, maxTaintedRequests, unbounded, true);
    }
}
