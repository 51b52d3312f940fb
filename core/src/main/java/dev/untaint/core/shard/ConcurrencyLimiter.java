package dev.untaint.core.shard;

/**
 * Adapts how many requests of one handler may be in progress; see journal/backpressure.md.
 *
 * <p>There is no limit until requests complete slowly for 400 ms on end while their number grows. A fence
 * or a log failover does not look like that: nothing completes during it, and the number falls after it. The limit then
 * starts at what the measured throughput clears within the target latency, falls in slow windows, rises in others, and
 * is lifted once it refuses nothing.
 */
final class ConcurrencyLimiter {
    static final long WINDOW_MILLIS = 100;

    private static final long MIN_TARGET_MILLIS = 200;
    private static final int BASELINE_FACTOR = 3;
    private static final long OVERLOAD_MILLIS = 400;
    private static final int RELEASE_WINDOWS = 20;
    private static final int MIN_LIMIT = 64;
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
    private boolean refused;

    private int quietWindows;
    private long windowStartMillis;
    private boolean inStreak;
    private int streakStartActiveCount;
    private long streakStartMillis;
    private long streakCompletedCount;

    boolean tryAcquire() {
        if (activeCount >= limit) {
            refused = true;
            return false;
        }
        activeCount++;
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

    /** Releases a request that did not run here. */
    void cancel() {
        activeCount--;
    }

    void endWindow(long nowMillis) {
        // A window that ends late means that the event loop is saturated, even if nothing has completed.
        boolean late = nowMillis - windowStartMillis > MIN_TARGET_MILLIS + WINDOW_MILLIS;
        boolean slow = late || 4 * slowCount > completedCount;
        windowStartMillis = nowMillis;
        if (saturated) {
            limit = Math.max(1, Math.min(limit, MIN_LIMIT + activeCount) / 2);
        } else if (limit == UNLIMITED) {
            detectOverload(slow, nowMillis);
        } else if (refused && completedCount > 0) {
            adjustLimit(slow);
        }
        if (completedCount > 0) {
            baselineMillis = Math.min(baselineMillis, latencySumMillis / completedCount);
            targetMillis = Math.max(MIN_TARGET_MILLIS, BASELINE_FACTOR * baselineMillis);
        }
        quietWindows = refused || saturated || limit == UNLIMITED ? 0 : quietWindows + 1;
        if (quietWindows >= RELEASE_WINDOWS) {
            limit = UNLIMITED;
        }
        completedCount = 0;
        slowCount = 0;
        latencySumMillis = 0;
        saturated = false;
        refused = false;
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

    private void adjustLimit(boolean slow) {
        if (!slow || limit < MIN_LIMIT) {
            boolean farBelowTarget = 4 * latencySumMillis < targetMillis * completedCount;
            limit += Math.max(1, farBelowTarget ? limit / 2 : limit / 10);
        } else if (activeCount <= limit) {
            // Requests beyond the limit were admitted before it, and say nothing about it.
            limit = Math.max(MIN_LIMIT, limit - limit / 10);
        }
    }
}
