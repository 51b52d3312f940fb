package dev.untaint.shard;

import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.LiveLoad.Totals;
import dev.untaint.model.repair.WorkShare;
import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Measures the shard's {@link LiveLoad}. Its baseline covers only time without a repair. Owner thread only. */
final class LoadMeter {
    private static final long MAX_BASELINE_MILLIS = 10_000;

    /** If the recent concurrency differs by more than this fraction, the older samples are of another workload. */
    private static final double MAX_CONCURRENCY_CHANGE = 0.25;

    private record Sample(long timeMillis, Totals totals) {}

    /** One for each tick, the newest first. */
    private final ArrayDeque<Sample> idleSamples = new ArrayDeque<>();

    private final DoubleSupplier cpuShortage;

    /** The last value without a repair, whose own work takes the idle cores. */
    private double baselineShortage = 1;

    private Totals baselinePerSecond = Totals.ZERO;
    private @Nullable Sample workStart;
    private LiveLoad load = LiveLoad.NONE;
    private long requestCount;
    private long totalLatencyMillis;

    LoadMeter(DoubleSupplier cpuShortage) {
        this.cpuShortage = cpuShortage;
    }

    void recordRequest(long latencyMillis) {
        requestCount++;
        totalLatencyMillis += latencyMillis;
    }

    void onTick(long nowMillis, WorkShare share) {
        var sample = new Sample(nowMillis, new Totals(requestCount, totalLatencyMillis));
        if (share.isIdle()) {
            workStart = null;
            idleSamples.addFirst(sample);
            while (nowMillis - idleSamples.getLast().timeMillis > MAX_BASELINE_MILLIS) {
                idleSamples.removeLast();
            }
            if (requestCount > idleSamples.getLast().totals.requestCount()) {
                baselineShortage = cpuShortage.getAsDouble();
            }
            return;
        }
        if (workStart == null) {
            updateBaseline();
            idleSamples.clear();
            workStart = sample;
        }
        load = new LiveLoad(
                baselinePerSecond.requestCount(),
                getConstrainedRate(),
                baselinePerSecond.multiply((nowMillis - workStart.timeMillis) / 1e3),
                sample.totals.subtract(workStart.totals));
    }

    /** Without a repair it has only the baseline rate, which decides the share that the next one starts at. */
    LiveLoad getLoad(WorkShare share) {
        if (!share.isIdle() && workStart != null) {
            return load;
        }
        updateBaseline();
        return new LiveLoad(baselinePerSecond.requestCount(), getConstrainedRate(), Totals.ZERO, Totals.ZERO);
    }

    private long getConstrainedRate() {
        return Math.round(baselinePerSecond.requestCount() * baselineShortage);
    }

    /** A repair that closely follows another keeps the earlier baseline. */
    private void updateBaseline() {
        Sample recentStart = idleSamples.stream()
                .filter(sample -> idleSamples.getFirst().timeMillis - sample.timeMillis >= LiveLoad.MIN_BASELINE_MILLIS)
                .findFirst()
                .orElse(null);
        if (recentStart != null) {
            Totals recent = computeRates(recentStart);
            Totals overall = computeRates(idleSamples.getLast());
            long change = Math.abs(recent.latencyMillis() - overall.latencyMillis());
            baselinePerSecond = change > MAX_CONCURRENCY_CHANGE * overall.latencyMillis() ? recent : overall;
        }
    }

    private Totals computeRates(Sample start) {
        Sample end = idleSamples.getFirst();
        return end.totals.subtract(start.totals).multiply(1e3 / (end.timeMillis - start.timeMillis));
    }
}
