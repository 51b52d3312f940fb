package dev.untaint.core.shard;

/**
 * Adapts how many requests of one handler may be in progress; see journal/backpressure.md.
 *
 * <p>There is no limit until requests complete slowly for several windows in a row while their number grows. A fence
 * or a log failover does not look like that: nothing completes during it, and the number falls after it. The limit then
 * starts at what the measured throughput clears within the target latency, falls in slow windows, rises in others, and
 * is lifted once it refuses nothing.
 */
final class ConcurrencyLimiter {
    static final long WINDOW_MILLIS = 100;

    private static final long MIN_TARGET_MILLIS = 200;
    private static final int BASELINE_FACTOR = 3;
    private static final int OVERLOAD_WINDOWS = 5;
    private static final int RELEASE_WINDOWS = 20;
    private static final int MIN_LIMIT = 16;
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
    private int streakWindows;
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

    void endWindow(long nowMillis) {
        if (completedCount > 0) {
            boolean slow = 4 * slowCount > completedCount;
            if (saturated) {
                limit = Math.max(1, Math.min(limit, MIN_LIMIT + activeCount) / 2);
            } else if (limit == UNLIMITED) {
                detectOverload(slow, nowMillis);
            } else {
                adjustLimit(slow);
            }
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
            streakWindows = 0;
        } else if (streakWindows++ == 0) {
            streakStartActiveCount = activeCount;
            streakStartMillis = nowMillis;
            streakCompletedCount = 0;
        } else {
            streakCompletedCount += completedCount;
            if (streakWindows > OVERLOAD_WINDOWS) {
                streakWindows = 0;
                if (activeCount > streakStartActiveCount) {
                    long sustainable = streakCompletedCount * targetMillis / Math.max(1, nowMillis - streakStartMillis);
                    limit = Math.clamp(sustainable, MIN_LIMIT, UNLIMITED - 1);
                }
            }
        }
    }

    private void adjustLimit(boolean slow) {
        if (slow && limit >= MIN_LIMIT) {
            // Requests beyond the limit were admitted before it, and say nothing about it.
            if (activeCount <= limit) {
                limit = Math.max(MIN_LIMIT, limit - limit / 10);
            }
        } else if (refused) {
            limit += Math.max(1, limit / 10);
        }
    }
}
