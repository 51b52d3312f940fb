package dev.untaint.transport;

import com.sun.management.OperatingSystemMXBean;
import dev.untaint.protocol.environment.Clock;
import java.lang.management.ManagementFactory;

/** The operating system's clocks, with timers on a node's event loop. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SystemClock implements Clock {
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    /** Only tests set it, to open stored data at the time at which it was written. */
    @SuppressWarnings("NonFinalStaticField")
    static volatile long wallOffsetMillis;

    private final NodeEventLoop loop;
    private final long originNanos = System.nanoTime();

    public SystemClock(NodeEventLoop loop) {
        this.loop = loop;
    }

    @Override
    public long getMonotonicMillis() {
        return (System.nanoTime() - originNanos) / 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis() + wallOffsetMillis;
    }

    @Override
    public long getCpuMillis() {
        long cpuNanos = SYSTEM.getProcessCpuTime();
        return cpuNanos < 0 ? getMonotonicMillis() : cpuNanos / 1_000_000;
    }

    @Override
    public void consumeCpu(long durationMillis) {
        long endMillis = getMonotonicMillis() + durationMillis;
        Thread.ofPlatform().name("cpu-test").daemon().start(() -> {
            while (getMonotonicMillis() < endMillis) {
                Thread.onSpinWait();
            }
        });
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        if (delayMillis <= 0) {
            loop.execute(task);
        } else {
            loop.schedule(delayMillis, task);
        }
    }
}
