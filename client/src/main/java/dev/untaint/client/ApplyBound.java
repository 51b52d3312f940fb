package dev.untaint.client;

import org.jspecify.annotations.Nullable;

/** How far a closure may outgrow the plan that was reviewed. A null member has the server's default. */
public record ApplyBound(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        boolean unbounded) {
    /** The size of the first plan, with the server's margin. */
    public static final ApplyBound DEFAULT = new ApplyBound(null, null, null, false);
}
