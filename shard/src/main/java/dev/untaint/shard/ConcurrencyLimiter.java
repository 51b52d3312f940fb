package dev.untaint.shard;

import java.util.Collection;

/**
 * Adapts how many requests of one handler may be in progress; see journal/backpressure.md.
 *
 * <p>There is no limit until requests complete slowly for 400 ms on end while their number grows. A fence
 * or a log failover does not look like that: nothing completes during it, and the number falls after it. The limit then
 * starts at what the measured throughput clears within the target latency, falls in slow windows, rises in others, and
 * is lifted once it refuses nothing, or nothing completes: requests that sleep or wait for an outage are no load.
 *
 * <p>Handlers share the shard's queues, so the one that tolerates the most latency would starve the others. While any
 * is slow, those that admit the largest share of their requests therefore lower their limits first.
 */
final class ConcurrencyLimiter {
    static final long WINDOW_MILLIS = 100;

    private static final long MIN_TARGET_MILLIS = 200;
    private static final int BASELINE_FACTOR = 3;
    private static final long OVERLOAD_MILLIS = 400;
    private static final int RELEASE_WINDOWS = 20;
    private static final int MIN_LIMIT = 64;
    private static final double SHARE_TOLERANCE = 0.8;
    /** At the least target latency, this backlog still clears within a second. */
    private static final long BACKLOG_FACTOR = 4;

    private static final int UNLIMITED = Integer.MAX_VALUE;

    private int limit = UNLIMITED;
    private int activeCount;
    /** The lowest mean latency of any window, so that a handler that is slow by nature is not throttled. */
    private long baselineMillis = Long.MAX_VALUE;

    private long targetMillis = MIN_TARGET_MILLIS;

    private int completedCount;
    private int slowCount;
    private long latencySumMillis;
    private boolean saturated;
    private int admittedCount;
    private int refusedCount;

    private int quietWindows;
    private long windowStartMillis;
    private long toleranceEndMillis = Long.MIN_VALUE;
    private boolean inStreak;
    private int streakStartActiveCount;
    private long streakStartMillis;
    private long streakCompletedCount;

    /**
     * Until {@code endMillis}, requests are slow because of a repair's fence, and will catch up. So their latency does
     * not change the limit, and several times as many are admitted.
     */
    void tolerateBacklog(long endMillis) {
        toleranceEndMillis = endMillis;
    }

    private boolean isToleratingBacklog() {
        return windowStartMillis < toleranceEndMillis;
    }

    boolean tryAcquire() {
        if (activeCount >= (isToleratingBacklog() ? BACKLOG_FACTOR * limit : limit)) {
            refusedCount++;
            return false;
        }
        activeCount++;
        admittedCount++;
        return true;
    }

    /** {@code downstreamSaturated} reports a backlog that latency does not show, such as an outbox's. */
    void release(long latencyMillis, boolean downstreamSaturated) {
        activeCount--;
        completedCount++;
        latencySumMillis += latencyMillis;
        slowCount += latencyMillis > targetMillis ? 1 : 0;
        saturated |= downstreamSaturated;
    }

    /** Releases a request whose latency says nothing about the load. */
    void cancel() {
        activeCount--;
    }

    /** Ends the window of all limiters of one shard. */
    static void endWindows(Collection<ConcurrencyLimiter> limiters, long nowMillis) {
        boolean anySlow = false;
        double maxShare = 0;
        for (ConcurrencyLimiter limiter : limiters) {
            if (limiter.isCongested(nowMillis)) {
                anySlow |= limiter.isSlow(nowMillis);
                maxShare = Math.max(maxShare, limiter.limit > MIN_LIMIT ? limiter.getAdmittedShare() : 0);
            }
        }
        for (ConcurrencyLimiter limiter : limiters) {
            limiter.endWindow(nowMillis, anySlow, maxShare);
        }
    }

    private boolean isSlow(long nowMillis) {
        // A window that ends late means that the event loop is saturated, even if nothing has completed.
        boolean late = nowMillis - windowStartMillis > MIN_TARGET_MILLIS + WINDOW_MILLIS;
        return late || 4 * slowCount > completedCount;
    }

    /** Returns whether this limiter refuses requests while the admitted ones queue. */
    private boolean isCongested(long nowMillis) {
        return refusedCount > 0
                && completedCount > 0
                && (isSlow(nowMillis) || 2 * latencySumMillis > targetMillis * completedCount);
    }

    private double getAdmittedShare() {
        return (double) admittedCount / (admittedCount + refusedCount);
    }

    private void endWindow(long nowMillis, boolean anySlow, double maxShare) {
        boolean refused = refusedCount > 0;
        boolean limiting = refused && (completedCount > 0 || isSlow(nowMillis));
        if (saturated) {
            limit = Math.max(1, Math.min(limit, MIN_LIMIT + activeCount) / 2);
        } else if (isToleratingBacklog()) {
            inStreak = false;
        } else if (limit == UNLIMITED) {
            detectOverload(isSlow(nowMillis), nowMillis);
        } else if (refused && completedCount > 0) {
            adjustLimit(anySlow && isCongested(nowMillis), maxShare);
        }
        windowStartMillis = nowMillis;
        if (completedCount > 0) {
            baselineMillis = Math.min(baselineMillis, latencySumMillis / completedCount);
            targetMillis = Math.max(MIN_TARGET_MILLIS, BASELINE_FACTOR * baselineMillis);
        }
        quietWindows = limiting || saturated || limit == UNLIMITED ? 0 : quietWindows + 1;
        if (quietWindows >= RELEASE_WINDOWS) {
            limit = UNLIMITED;
        }
        completedCount = 0;
        slowCount = 0;
        latencySumMillis = 0;
        saturated = false;
        admittedCount = 0;
        refusedCount = 0;
    }

    private void detectOverload(boolean slow, long nowMillis) {
        if (!slow) {
            // A window without completions says nothing about a handler that is rarely called.
            inStreak &= completedCount == 0 && nowMillis - streakStartMillis < OVERLOAD_MILLIS;
            return;
        }
        if (inStreak) {
            streakCompletedCount += completedCount;
            long streakMillis = nowMillis - streakStartMillis;
            if (streakMillis < OVERLOAD_MILLIS) {
                return;
            }
            if (activeCount > streakStartActiveCount) {
                limit = Math.clamp(streakCompletedCount * targetMillis / streakMillis, MIN_LIMIT, UNLIMITED - 1);
            }
        }
        inStreak = limit == UNLIMITED;
        streakStartActiveCount = activeCount;
        streakStartMillis = nowMillis;
        streakCompletedCount = 0;
    }

    private void adjustLimit(boolean slow, double maxShare) {
        if (!slow || limit < MIN_LIMIT) {
            boolean farBelowTarget = 4 * latencySumMillis < targetMillis * completedCount;
            limit += Math.max(1, farBelowTarget ? limit / 2 : limit / 10);
        } else if (activeCount <= limit && getAdmittedShare() >= SHARE_TOLERANCE * maxShare) {
            // Requests beyond the limit were admitted before it, and say nothing about it.
            limit = Math.max(MIN_LIMIT, limit - limit / 10);
        }
    }
}
