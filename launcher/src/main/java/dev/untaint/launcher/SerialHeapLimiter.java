package dev.untaint.launcher;

import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Keeps the heap of a process with the serial collector proportional to its live data.
 *
 * <p>That collector grows the old generation instead of collecting it, up to a quarter of the machine's memory. A fixed
 * {@code -Xmx} would stop that too, but then a large repair could not be staged.
 */
final class SerialHeapLimiter {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final long MIN_LIMIT_BYTES = 512L << 20;
    private static final int GROWTH_FACTOR = 3;

    private SerialHeapLimiter() {}

    /** Blocks until the thread is interrupted. */
    static void run() throws InterruptedException {
        Runtime runtime = Runtime.getRuntime();
        long minLimitBytes = Math.max(MIN_LIMIT_BYTES, runtime.totalMemory());
        long limitBytes = minLimitBytes;
        while (true) {
            Thread.sleep(CHECK_INTERVAL);
            if (getUsedBytes(runtime) > limitBytes && isSerialCollector()) {
                System.gc();
                limitBytes = Math.max(minLimitBytes, GROWTH_FACTOR * getUsedBytes(runtime));
            }
        }
    }

    private static long getUsedBytes(Runtime runtime) {
        return runtime.totalMemory() - runtime.freeMemory();
    }

    private static boolean isSerialCollector() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().equals("MarkSweepCompact"));
    }
}
