package dev.untaint.protocol.health;

import dev.untaint.protocol.environment.Clock;

/**
 * Finds out whether a process would get CPU time for a role, by demanding a core for a moment. The punctuality of an
 * idle process does not show that, since schedulers run a thread first that has slept. It runs on the owner thread.
 */
final class CpuTest {
    private static final long DURATION_MILLIS = 200;

    /** Twice the share from which a holder counts as busy, so that similar shares move nothing. */
    private static final int MIN_PERCENT_OF_CORE = 2 * LoopMonitor.BUSY_PERCENT_OF_CORE;

    /** Shorter than the confirmation of a verdict, which therefore needs several passed tests. */
    private static final long REPEAT_MILLIS = 400;

    private static final long VALIDITY_MILLIS = 1_500;

    /** Bounds what the tests add to an overload. */
    private static final long FAILURE_BACKOFF_MILLIS = 10_000;

    private final Clock clock;
    private long nextStartMillis = Long.MIN_VALUE;
    private long expiryMillis = Long.MIN_VALUE;
    private int percentOfCore;

    CpuTest(Clock clock) {
        this.clock = clock;
    }

    void startIfDue() {
        long startMillis = clock.getMonotonicMillis();
        if (startMillis < nextStartMillis) {
            return;
        }
        nextStartMillis = Long.MAX_VALUE;
        long startCpuMillis = clock.getCpuMillis();
        clock.consumeCpu(DURATION_MILLIS);
        clock.schedule(DURATION_MILLIS, () -> {
            long now = clock.getMonotonicMillis();
            percentOfCore =
                    Math.clamp(100 * (clock.getCpuMillis() - startCpuMillis) / Math.max(1, now - startMillis), 0, 100);
            boolean hasPassed = percentOfCore >= MIN_PERCENT_OF_CORE;
            expiryMillis = hasPassed ? now + VALIDITY_MILLIS : Long.MIN_VALUE;
            nextStartMillis = startMillis + (hasPassed ? REPEAT_MILLIS : FAILURE_BACKOFF_MILLIS);
        });
    }

    /** Returns 0 unless a recent test has passed. */
    int getPercentOfCore() {
        return clock.getMonotonicMillis() < expiryMillis ? percentOfCore : 0;
    }
}
