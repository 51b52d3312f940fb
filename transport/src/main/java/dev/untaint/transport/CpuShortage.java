package dev.untaint.transport;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * How short of CPU this process is: 0 while it has ample headroom, and 1 with nearly none. Batching trades latency for
 * CPU, so it grows with this value: see journal/turn-pacing.md. Thread-safe.
 *
 * <p>The headroom is the idle share of the process's cores, or the unused share of its container's quota if that is
 * less. Batching itself frees cores, so the value is gradual, and settles where both balance.
 */
public final class CpuShortage {
    private static final double AMPLE_HEADROOM = 0.3;
    private static final double MIN_HEADROOM = 0.1;

    /** The kernel counts in ticks of 10 ms, and a sample takes about 0.1 ms. */
    private static final long SAMPLE_INTERVAL_NANOS = 200_000_000;

    /** The weight of a sample after the shortest interval. */
    private static final double SMOOTHING = 0.5;

    private static final CpuShortage PROCESS = new CpuShortage(createHeadroomMeter(), System::nanoTime);

    /**
     * With this switch, queries take about a third of the time beside idle cores. It is off because a call then takes
     * up to 80% more CPU, which a repair lacks. Turn it on for machines with spare cores: see journal/turn-pacing.md.
     */
    private static final CpuShortage BATCHING =
            Boolean.getBoolean("untaint.preferLatency") ? PROCESS : new CpuShortage(() -> 0, System::nanoTime);

    private final DoubleSupplier headroomMeter;
    private final LongSupplier nanoClock;
    private long sampleNanos;
    private double headroom;

    /** {@code headroomMeter} returns the mean since its last call. */
    CpuShortage(DoubleSupplier headroomMeter, LongSupplier nanoClock) {
        this.headroomMeter = headroomMeter;
        this.nanoClock = nanoClock;
        sampleNanos = nanoClock.getAsLong();
    }

    /** Returns the shortage that batching follows. By default it is always 1. */
    public static CpuShortage getInstance() {
        return BATCHING;
    }

    static CpuShortage getMeasuredInstance() {
        return PROCESS;
    }

    /** Returns the shortage at which {@code headroom} is the unused share of a resource. */
    static double convertHeadroom(double headroom) {
        return Math.clamp((AMPLE_HEADROOM - headroom) / (AMPLE_HEADROOM - MIN_HEADROOM), 0, 1);
    }

    /** Returns 1 before the first sample, and without Linux's statistics. */
    public synchronized double measure() {
        long intervalNanos = nanoClock.getAsLong() - sampleNanos;
        if (intervalNanos >= SAMPLE_INTERVAL_NANOS) {
            sampleNanos += intervalNanos;
            double weight = Math.min(1, SMOOTHING * intervalNanos / SAMPLE_INTERVAL_NANOS);
            headroom += weight * (headroomMeter.getAsDouble() - headroom);
        }
        return convertHeadroom(headroom);
    }

    private static DoubleSupplier createHeadroomMeter() {
        int coreCount = IdleCores.countAllowedCores();
        var idleCores = new IdleCores(Long.MAX_VALUE);
        DoubleSupplier idleShare = () -> idleCores.measureCount() / Math.max(1, coreCount);
        // The JVM lowers its processor count to a quota, and only then relates this load to the quota.
        if (Runtime.getRuntime().availableProcessors() >= coreCount) {
            return idleShare;
        }
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return () -> Math.min(idleShare.getAsDouble(), 1 - system.getCpuLoad());
    }
}
