package dev.untaint.shard;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Adapts how many requests of one handler may be in progress; see journal/backpressure.md.
 *
 * <p>There is no limit until requests complete slowly for 400 ms on end while their number grows. A fence
 * or a log failover does not look like that: nothing completes during it, and the number falls after it. The limit then
 * starts at what the measured throughput clears within the target latency, falls in slow windows, rises in others, and
 * is lifted once it refuses nothing, or nothing completes: requests that sleep or wait for an outage are no load.
 *
 * <p>The target follows the best latency so far. A cluster that starts under overload has never had a good one, so
 * {@link #probeBaseline} empties the queues now and then.
 *
 * <p>Handlers share the shard's queues, so the one that tolerates the most latency would starve the others. While any
 * is slow, those that admit the largest share of their requests therefore lower their limits first.
 */
final class ConcurrencyLimiter {
    static final long WINDOW_MILLIS = 100;

    static final long PROBE_INTERVAL_MILLIS = 5_000;

    private static final long MIN_TARGET_MILLIS = 200;
    private static final int BASELINE_FACTOR = 3;
    private static final long OVERLOAD_MILLIS = 400;
    private static final int RELEASE_WINDOWS = 20;
    private static final int MIN_LIMIT = 64;

    /** A lower target needs no probe. */
    private static final long MAX_UNPROBED_TARGET_MILLIS = 1_000;

    private static final int MAX_CALLS_PER_PROBE = 8;

    private static final double SHARE_TOLERANCE = 0.8;
    /** At the least target latency, this backlog still clears within a second. */
    private static final long BACKLOG_FACTOR = 4;

    private static final int UNLIMITED = Integer.MAX_VALUE;

    /** The values before a probe. */
    private record Probe(int limit, long targetMillis) {}

    private @Nullable Probe probe;
    private long probeEndMillis;
    private int probeCallCount;
    private int callsPerProbe = 1;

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

    /**
     * Lowers a limit whose target may include a queue, until requests have run without one. That costs a handler that
     * is slow by nature some throughput, so each probe in vain doubles the number of calls that are ignored.
     */
    void probeBaseline() {
        if (probe == null
                && limit != UNLIMITED
                && limit > MIN_LIMIT
                && targetMillis > MAX_UNPROBED_TARGET_MILLIS
                && ++probeCallCount >= callsPerProbe) {
            probeCallCount = 0;
            probe = new Probe(limit, targetMillis);
            probeEndMillis = Long.MAX_VALUE;
            limit = (int) Math.max(MIN_LIMIT, limit * MIN_TARGET_MILLIS / targetMillis);
        }
    }

    private void continueProbe(Probe started, long nowMillis) {
        if (activeCount <= limit) {
            // A request that starts now is faster than the baseline only if it ends within that time.
            probeEndMillis = Math.min(probeEndMillis, nowMillis + baselineMillis + WINDOW_MILLIS);
        }
        if (nowMillis >= probeEndMillis) {
            probe = null;
            limit = (int) Math.max(limit, started.limit * targetMillis / started.targetMillis);
            callsPerProbe =
                    2 * targetMillis < started.targetMillis ? 1 : Math.min(2 * callsPerProbe, MAX_CALLS_PER_PROBE);
        }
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
            probe = null;
            limit = Math.max(1, Math.min(limit, MIN_LIMIT + activeCount) / 2);
        } else if (isToleratingBacklog()) {
            inStreak = false;
        } else if (probe != null) {
            continueProbe(probe, nowMillis);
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
            probe = null;
            callsPerProbe = 1;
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
