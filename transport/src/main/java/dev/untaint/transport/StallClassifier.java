package dev.untaint.transport;

import dev.untaint.protocol.environment.Leases;

/**
 * Decides whether one stall of an event loop will end by itself. A loop that is blocked gets no CPU time, and one that
 * spins uses more than any step may. A loop on starved cores does neither, however long its task takes. Not
 * thread-safe.
 */
final class StallClassifier {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final long startMillis;
    private final long startCpuNanos;
    private long progressMillis;
    private long lastCpuNanos;

    /** {@code cpuNanos} is the CPU time of the loop's thread, here and below. It is constant if the JVM has none. */
    StallClassifier(long startMillis, long cpuNanos) {
        this.startMillis = startMillis;
        startCpuNanos = cpuNanos;
        progressMillis = startMillis;
        lastCpuNanos = cpuNanos;
    }

    long getStartMillis() {
        return startMillis;
    }

    boolean isLoopHealthy(long nowMillis, long cpuNanos) {
        if (cpuNanos > lastCpuNanos) {
            lastCpuNanos = cpuNanos;
            progressMillis = nowMillis;
        }
        return nowMillis - progressMillis < Leases.MAX_TASK_MILLIS
                && (cpuNanos - startCpuNanos) / NANOS_PER_MILLI < Leases.MAX_TASK_MILLIS
                && nowMillis - startMillis < Leases.MAX_STALL_MILLIS;
    }
}
