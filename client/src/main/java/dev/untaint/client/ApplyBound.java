package dev.untaint.client;

import org.jspecify.annotations.Nullable;

/** How far a closure may outgrow the plan that was reviewed. A null member has the server's default. */
public record ApplyBound(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        boolean unbounded) {
    public static final ApplyBound NONE = new ApplyBound(null, null, null, false);
}
