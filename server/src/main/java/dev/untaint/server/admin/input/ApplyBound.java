package dev.untaint.server.admin.input;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.server.admin.format.ApiException;
import java.time.Duration;

/** How many requests an applied repair may remove and rerun. {@link Long#MAX_VALUE} is no bound. */
public record ApplyBound(long maxTaintedRequests, long maxRerunRequests) {
    /** Allows for an hour between the plan and the cutover, in which a closure grows at twice its mean rate. */
    private static final long HORIZON_MILLIS = Duration.ofHours(2).toMillis();

    private static final double MIN_MARGIN_PERCENT = 10;

    /** The rate of a young closure says little, and no review covers a plan of another order of magnitude. */
    private static final double MAX_MARGIN_PERCENT = 900;

    /** Without this, the few requests that live traffic taints during a review would stop every small plan. */
    private static final long MIN_MARGIN_REQUESTS = 100;

    /** Returns the bound for {@code reviewed} requests of {@code repair}, with the default margin. */
    public static long addDefaultMargin(Repair repair, long reviewed) {
        Repair.Plan plan = repair.plan();
        // Without a plan, or with one of an earlier release, the closure counts as old.
        long ageMillis = repair.createdMillis() - (plan == null ? 0 : plan.oldestMemberMillis());
        double percent =
                Math.clamp(100.0 * HORIZON_MILLIS / Math.max(1, ageMillis), MIN_MARGIN_PERCENT, MAX_MARGIN_PERCENT);
        return (long) (reviewed + Math.max(MIN_MARGIN_REQUESTS, reviewed * percent / 100));
    }

    /**
     * Only the first apply sets the bound, so a later one with a lower bound must not look accepted.
     *
     * @throws ApiException if {@code repair} has committed beyond this bound, or may do so
     */
    public void checkRepair(Repair repair) {
        Repair.Committed commit = repair.findCommit();
        TraceCounts counts = commit == null ? TraceCounts.ZERO : commit.counts();
        if (counts.taintedRequests() > maxTaintedRequests || counts.getRerunRequests() > maxRerunRequests) {
            throw ApiException.createStaleReview("repair " + repair.id() + " has already committed, with "
                    + (counts.taintedRequests() > maxTaintedRequests
                            ? counts.taintedRequests() + " requests"
                            : counts.getRerunRequests() + " reruns"));
        } else if (repair.state() instanceof Repair.Queued queued
                && (queued.maxTaintedRequests() > maxTaintedRequests
                        || (repair.kind().replays() && queued.maxRerunRequests() > maxRerunRequests))) {
            throw ApiException.createStaleReview(
                    "repair " + repair.id() + " is already being applied, with a bound above "
                            + (queued.maxTaintedRequests() > maxTaintedRequests
                                    ? maxTaintedRequests + " requests"
                                    : maxRerunRequests + " reruns"));
        }
    }

    public String describe() {
        String removals = maxTaintedRequests == Long.MAX_VALUE
                ? "unbounded"
                : "at most " + maxTaintedRequests + " tainted requests";
        return maxRerunRequests == Long.MAX_VALUE ? removals : removals + ", at most " + maxRerunRequests + " reruns";
    }
}
