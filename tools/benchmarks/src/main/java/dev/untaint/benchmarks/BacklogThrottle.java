package dev.untaint.benchmarks;

import java.time.Duration;

/** Pauses a load while the backlog is too large, or unknown: a saturated cluster reports no status. Thread-safe. */
final class BacklogThrottle {
    private static final Duration MAX_READING_AGE = Duration.ofSeconds(2);

    private final long maxBacklog;
    private volatile long backlog;
    private volatile long readingNanos;

    BacklogThrottle(long maxBacklog, long startNanos) {
        this.maxBacklog = maxBacklog;
        readingNanos = startNanos;
    }

    void recordBacklog(long currentBacklog, long nowNanos) {
        backlog = currentBacklog;
        readingNanos = nowNanos;
    }

    boolean isPaused(long nowNanos) {
        return nowNanos - readingNanos > MAX_READING_AGE.toNanos() || backlog > maxBacklog;
    }
}
