package dev.untaint.server.admin.repair;

import dev.untaint.core.coordinator.Repair;
import dev.untaint.server.admin.format.ApiException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far the closure may outgrow the plan that was reviewed. */
public record ApplyBound(
        @Nullable Long reviewedRequests,
        @Nullable Double marginPercent,
        @Nullable Long maxTaintedRequests,
        boolean unbounded) {
    static final ApplyBound NONE = new ApplyBound(null, null, null, false);

    private static final double DEFAULT_MARGIN_PERCENT = 10;

    /** Without this, the few requests that live traffic taints during a review would stop every small plan. */
    private static final long DEFAULT_MIN_MARGIN_REQUESTS = 100;

    /** Returns the bound for {@code repair}, which is {@link Long#MAX_VALUE} if there is none. */
    long computeMaxTaintedRequests(Repair repair) {
        validate();
        if (unbounded || equals(NONE)) {
            return Long.MAX_VALUE;
        }
        if (maxTaintedRequests != null) {
            return maxTaintedRequests;
        }
        Repair.Plan plan = repair.plan();
        if (reviewedRequests == null && plan == null) {
            throw ApiException.createConflict("repair " + repair.id() + " has no plan yet to add margin_percent to");
        }
        long reviewed = reviewedRequests != null
                ? reviewedRequests
                : Objects.requireNonNull(plan).counts().taintedRequests();
        return addMargin(reviewed, marginPercent);
    }

    /** Returns the bound for {@code reviewed} requests. A null {@code marginPercent} is the default margin. */
    public static long addMargin(long reviewed, @Nullable Double marginPercent) {
        double margin = marginPercent == null
                ? Math.max(DEFAULT_MIN_MARGIN_REQUESTS, reviewed * DEFAULT_MARGIN_PERCENT / 100)
                : reviewed * marginPercent / 100;
        return (long) (reviewed + margin);
    }

    private void validate() {
        if (Stream.of(reviewedRequests, marginPercent, maxTaintedRequests)
                .anyMatch(number -> number != null && number.doubleValue() < 0)) {
            throw ApiException.createInvalid(
                    "reviewed_requests, margin_percent and max_tainted_requests must not be negative");
        }
        boolean relative = reviewedRequests != null || marginPercent != null;
        if (Stream.of(relative, maxTaintedRequests != null, unbounded)
                        .filter(given -> given)
                        .count()
                > 1) {
            throw ApiException.createInvalid(
                    "give one bound: reviewed_requests and margin_percent, or max_tainted_requests, or unbounded");
        }
    }
}
