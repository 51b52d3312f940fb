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
    private long dueNanos = System.nanoTime();

    OpenLoopDriver(Router router, Workload workload, Phase phase, Slice slice, double totalRate, long seed) {
        super(router, workload, phase, slice);
        meanGapNanos = 1e9 * slice.count() / totalRate;
        random = new SplittableRandom(HashCommon.murmurHash3(seed) + slice.index());
    }

    @Override
    void issueRequests() {
        long nowNanos = System.nanoTime();
        while (hasNextRequest() && dueNanos - nowNanos <= 0) {
            send(new Exchange(takeRequest(), dueNanos, listener));
            dueNanos += (long) (random.nextExponential() * meanGapNanos);
        }
        if (hasNextRequest()) {
            schedule(this::issueRequests, Math.max(TICK_NANOS, dueNanos - nowNanos) - (System.nanoTime() - nowNanos));
        }
    }
}
