package dev.untaint.client;

import org.jspecify.annotations.Nullable;

/** How far a repair may outgrow the plan that was reviewed. A null member has the server's default. */
public record ApplyBound(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        @Nullable Long reviewedReruns,
        @Nullable Long maxRerunRequests,
        boolean unbounded) {
    public static final ApplyBound NONE = new ApplyBound(null, null, null, false);

    /** Creates a bound whose members for reruns have the server's default. */
    public ApplyBound(
            @Nullable Long reviewedRequests,
            @Nullable Double marginPercent,
            @Nullable Long maxTaintedRequests,
            boolean unbounded) {
        this(reviewedRequests, marginPercent, maxTaintedRequests, null, null, unbounded);
    }
}
