package dev.untaint.transport;

import dev.untaint.protocol.environment.Background.WorkTimes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sums how long threads have had work, and how much CPU time they got for it. Unlike the scheduler's statistics, the
 * difference includes the time that a hypervisor or a quota denies. Thread-safe.
 */
final class WorkMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final class Interval {
        boolean isOpen;
        long startNanos;
        long startCpuNanos;
    }

    private final ThreadLocal<Interval> intervals = ThreadLocal.withInitial(Interval::new);
    private final LongAdder elapsedNanos = new LongAdder();
    private final LongAdder cpuNanos = new LongAdder();

    /** Counts the calling thread's time since its last call if it was working, and returns whether it was. */
    boolean setWorking(boolean isWorking) {
        Interval interval = intervals.get();
        boolean wasWorking = interval.isOpen;
        long nowNanos = System.nanoTime();
        long nowCpuNanos = THREADS.getCurrentThreadCpuTime();
        if (wasWorking && nowCpuNanos >= 0) {
            elapsedNanos.add(nowNanos - interval.startNanos);
            cpuNanos.add(nowCpuNanos - interval.startCpuNanos);
        }
        interval.isOpen = isWorking;
        interval.startNanos = nowNanos;
        interval.startCpuNanos = nowCpuNanos;
        return wasWorking;
    }

    WorkTimes getTimes() {
        return new WorkTimes(elapsedNanos.sum() / 1_000_000, cpuNanos.sum() / 1_000_000);
    }
}
