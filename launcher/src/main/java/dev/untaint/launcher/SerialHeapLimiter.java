package dev.untaint.launcher;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the heap of a process with the serial collector proportional to its live data.
 *
 * <p>That collector grows the old generation instead of collecting it, up to a quarter of the machine's memory. A fixed
 * {@code -Xmx} would stop that too, but then a large repair could not be staged.
 *
 * <p>It also resizes the young generation only in a full collection, to half of the old one. Under load, a small one
 * promotes most running calls, and takes up to half of the time. So that collection then comes early.
 */
final class SerialHeapLimiter {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final long MIN_LIMIT_BYTES = 512L << 20;
    private static final int GROWTH_FACTOR = 3;

    private static final int MAX_YOUNG_COLLECTION_PERCENT = 8;

    /** At this ratio of the heap to the eden space, a full collection about doubles the latter. */
    private static final int RESIZE_HEAP_RATIO = 6;

    private SerialHeapLimiter() {}

    /** Blocks until the thread is interrupted. */
    static void run() throws InterruptedException {
        Runtime runtime = Runtime.getRuntime();
        long minLimitBytes = Math.max(MIN_LIMIT_BYTES, runtime.totalMemory());
        long limitBytes = minLimitBytes;
        long collectionMillis = 0;
        while (true) {
            long startNanos = System.nanoTime();
            Thread.sleep(CHECK_INTERVAL);
            long previousMillis = collectionMillis;
            collectionMillis = getYoungCollectionMillis();
            boolean isCollectingOften = 100 * (collectionMillis - previousMillis)
                    > MAX_YOUNG_COLLECTION_PERCENT * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            // A large heap has had a full collection, and another would be a long pause.
            if ((getUsedBytes(runtime) > limitBytes && isSerialCollector())
                    || (isCollectingOften && getUsedBytes(runtime) < MIN_LIMIT_BYTES && canGrowEden(runtime))) {
                System.gc();
                limitBytes = Math.max(minLimitBytes, GROWTH_FACTOR * getUsedBytes(runtime));
            }
        }
    }

    private static long getUsedBytes(Runtime runtime) {
        return runtime.totalMemory() - runtime.freeMemory();
    }

    /** Returns 0 with another collector. */
    private static long getYoungCollectionMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("Copy"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    private static boolean canGrowEden(Runtime runtime) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Eden Space"))
                .map(MemoryPoolMXBean::getUsage)
                .anyMatch(eden -> 2 * eden.getCommitted() <= eden.getMax()
                        && runtime.totalMemory() >= RESIZE_HEAP_RATIO * eden.getCommitted());
    }

    private static boolean isSerialCollector() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().equals("MarkSweepCompact"));
    }
}
