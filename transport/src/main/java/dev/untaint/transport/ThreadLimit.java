package dev.untaint.transport;

import java.util.function.DoubleSupplier;

/**
 * How many threads a parallel phase may use, so that it takes idle cores and leaves the others to live traffic. The
 * signal is the share of their time in which the phase's threads waited for a core: see journal/repair-pacing.md.
 * Thread-safe.
 */
final class ThreadLimit {
    /** The limit changes after each thread has been runnable for about this long, which is a few time slices. */
    private static final long WINDOW_NANOS_PER_THREAD = 10_000_000;

    private static final double MIN_CONTENDED_WAIT_SHARE = 0.25;
    private static final double MAX_IDLE_WAIT_SHARE = 0.1;

    private final int minCount;
    private final int maxCount;
    private final DoubleSupplier idleCoreCount;
    private volatile int count;
    private long windowRunNanos;
    private long windowWaitNanos;

    ThreadLimit(int minCount, int maxCount, DoubleSupplier idleCoreCount) {
        this.idleCoreCount = idleCoreCount;
        this.minCount = minCount;
        this.maxCount = maxCount;
        count = maxCount;
    }

    int getCount() {
        return count;
    }

    synchronized void record(long runNanos, long waitNanos) {
        windowRunNanos += runNanos;
        windowWaitNanos += waitNanos;
        long windowNanos = windowRunNanos + windowWaitNanos;
        if (windowNanos < WINDOW_NANOS_PER_THREAD * count) {
            return;
        }
        double waitShare = (double) windowWaitNanos / windowNanos;
        // Threads that wake together also wait while other cores are idle, until the kernel has spread them.
        if (idleCoreCount.getAsDouble() >= 1 || waitShare <= MAX_IDLE_WAIT_SHARE) {
            count = Math.min(maxCount, count + 1);
        } else if (waitShare >= MIN_CONTENDED_WAIT_SHARE) {
            count = Math.max(minCount, (int) (count * (1 - waitShare)));
        }
        windowRunNanos = 0;
        windowWaitNanos = 0;
    }
}
