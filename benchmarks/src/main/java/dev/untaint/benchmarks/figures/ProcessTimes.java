package dev.untaint.benchmarks.figures;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The times that this process has used since its start. Thread-safe. */
public final class ProcessTimes {
    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(3);

    private ProcessTimes() {}

    /** Waits until the background threads, such as a history's mergers, have nothing more to do. */
    public static void waitUntilIdle() throws InterruptedException {
        Duration before;
        do {
            before = getCpuTime();
            Thread.sleep(IDLE_CHECK_INTERVAL);
        } while (getCpuTime().minus(before).compareTo(IDLE_CHECK_INTERVAL.dividedBy(10)) > 0);
    }

    public static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    public static long getGcMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
