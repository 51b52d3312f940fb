package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Issues requests as a Poisson process, whatever the responses do. A late request keeps its intended time. */
final class OpenLoopDriver extends Driver {
    /** Requests that fall due within one tick share a wake-up. The wait counts as latency. */
    private static final long TICK_NANOS = 200_000;

    private final double meanGapNanos;
    private final SplittableRandom random;
    private final Consumer<Sample> listener = this::record;
    private final long startNanos = System.nanoTime();
    private final double rampUpNanos;

    /** The time after {@link #startNanos} at which the next request would be due without a ramp-up. */
    private long fullRateNanos;

    private long dueNanos = startNanos;

    OpenLoopDriver(Router router, Workload workload, Phase phase, Slice slice, double totalRate, long seed) {
        super(router, workload, phase, slice);
        rampUpNanos = 1e9 * workload.getRampUpSeconds(phase);
        meanGapNanos = 1e9 * slice.count() / totalRate;
        random = new SplittableRandom(HashCommon.murmurHash3(seed) + slice.index());
    }

    /** Returns when a linearly rising rate has issued as many requests as the full one in {@code fullRateNanos}. */
    static long applyRampUp(long fullRateNanos, double rampUpNanos) {
        return fullRateNanos < rampUpNanos / 2
                ? (long) Math.sqrt(2 * rampUpNanos * fullRateNanos)
                : fullRateNanos + (long) (rampUpNanos / 2);
    }

    @Override
    void issueRequests() {
        long nowNanos = System.nanoTime();
        while (hasNextRequest() && dueNanos - nowNanos <= 0) {
            send(new Exchange(takeRequest(), dueNanos, listener));
            fullRateNanos += (long) (random.nextExponential() * meanGapNanos);
            dueNanos = startNanos + applyRampUp(fullRateNanos, rampUpNanos);
        }
        if (hasNextRequest()) {
            schedule(this::issueRequests, Math.max(TICK_NANOS, dueNanos - nowNanos) - (System.nanoTime() - nowNanos));
        }
    }
}
