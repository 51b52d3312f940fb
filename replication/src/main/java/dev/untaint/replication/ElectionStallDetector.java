package dev.untaint.replication;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Detects a candidate that has stopped asking for votes. If Ratis fails to store its own vote, it only logs the error
 * and ends its election thread, so the replica stays a candidate until another one is elected. Thread-safe.
 */
final class ElectionStallDetector {
    /** About 3 s of the supervisor's checks. Unlike a timeout, a count is not exceeded by a pause of the process. */
    private static final int MAX_IDLE_CHECKS = 60;

    private final AtomicInteger idleCheckCount = new AtomicInteger();

    void recordVoteRequest() {
        idleCheckCount.set(0);
    }

    void checkProgress(boolean isCandidate) throws IOException {
        if (!isCandidate) {
            idleCheckCount.set(0);
        } else if (idleCheckCount.incrementAndGet() > MAX_IDLE_CHECKS) {
            throw new IOException("the election has stopped after an error");
        }
    }
}
