package dev.untaint.replication;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects a candidate that has stopped asking for votes. If Ratis fails to store its own vote, it only logs the error
 * and ends its election thread, so the replica stays a candidate until another one is elected. One thread checks, and
 * any thread records.
 */
final class ElectionStallDetector {
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The most that the time between two checks counts, so that a pause of the process is no stall. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final AtomicLong idleNanos = new AtomicLong();
    private long lastCheckNanos;

    void recordVoteRequest() {
        idleNanos.set(0);
    }

    void checkProgress(boolean isCandidate, long nowNanos) throws IOException {
        long intervalNanos = Math.clamp(nowNanos - lastCheckNanos, 0, MAX_INTERVAL_NANOS);
        lastCheckNanos = nowNanos;
        if (!isCandidate) {
            idleNanos.set(0);
        } else if (idleNanos.addAndGet(intervalNanos) > MAX_IDLE_NANOS) {
            throw new IOException("the election has stopped after an error");
        }
    }
}
