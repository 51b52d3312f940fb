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
    private final long rampNanos;
    private long dueNanos = startNanos;

    /** The time that the requests so far would have taken at the full rate. */
    private double fullRateNanos;

    OpenLoopDriver(Router router, Workload workload, Phase phase, Slice slice, double totalRate, long seed) {
        super(router, workload, phase, slice);
        meanGapNanos = 1e9 * slice.count() / totalRate;
        rampNanos = workload.getRampDuration(phase).toNanos();
        random = new SplittableRandom(HashCommon.murmurHash3(seed) + slice.index());
    }

    /** Returns when a request is due if the rate rises linearly for {@code rampNanos}, instead of starting full. */
    static long applyRamp(double fullRateNanos, long rampNanos) {
        return (long)
                (2 * fullRateNanos < rampNanos
                        ? Math.sqrt(2 * fullRateNanos * rampNanos)
                        : fullRateNanos + rampNanos / 2.0);
    }

    @Override
    void issueRequests() {
        long nowNanos = System.nanoTime();
        while (hasNextRequest() && dueNanos - nowNanos <= 0) {
            send(new Exchange(takeRequest(), dueNanos, listener));
            fullRateNanos += random.nextExponential() * meanGapNanos;
            dueNanos = startNanos + applyRamp(fullRateNanos, rampNanos);
        }
        if (hasNextRequest()) {
            schedule(this::issueRequests, Math.max(TICK_NANOS, dueNanos - nowNanos) - (System.nanoTime() - nowNanos));
        }
    }
}
