package dev.untaint.core.shard;

import dev.untaint.core.repair.LiveLoad;
import dev.untaint.core.repair.WorkShare;
import java.util.ArrayDeque;

/** Measures the shard's {@link LiveLoad}. The baseline stands still while a repair works. Owner thread only. */
final class LoadMeter {
    private static final long CURRENT_MILLIS = 100;

    private record Totals(long timeMillis, long requestCount, long latencyMillis) {}

    /** One for each tick of the baseline's time, the newest first. */
    private final ArrayDeque<Totals> samples = new ArrayDeque<>();

    private LiveLoad.Rates baseline = LiveLoad.Rates.ZERO;
    private long nextBaselineMillis = Long.MIN_VALUE;
    private long requestCount;
    private long totalLatencyMillis;

    void recordRequest(long latencyMillis) {
        requestCount++;
        totalLatencyMillis += latencyMillis;
    }

    void onTick(long nowMillis, WorkShare share) {
        samples.addFirst(new Totals(nowMillis, requestCount, totalLatencyMillis));
        while (nowMillis - samples.getLast().timeMillis > LiveLoad.BASELINE_MILLIS) {
            samples.removeLast();
        }
        if (!share.isIdle()) {
            nextBaselineMillis = nowMillis + LiveLoad.BASELINE_MILLIS;
        } else if (nowMillis >= nextBaselineMillis) {
            baseline = computeRates(LiveLoad.BASELINE_MILLIS);
        }
    }

    LiveLoad getLoad(WorkShare share) {
        return share.isIdle() ? LiveLoad.NONE : new LiveLoad(baseline, computeRates(CURRENT_MILLIS));
    }

    private LiveLoad.Rates computeRates(long windowMillis) {
        if (samples.isEmpty()) {
            return LiveLoad.Rates.ZERO;
        }
        Totals end = samples.getFirst();
        Totals start = samples.stream()
                .filter(sample -> end.timeMillis - sample.timeMillis >= windowMillis)
                .findFirst()
                .orElse(samples.getLast());
        long elapsedMillis = Math.max(1, end.timeMillis - start.timeMillis);
        return new LiveLoad.Rates(
                1_000 * (end.requestCount - start.requestCount) / elapsedMillis,
                1_000 * (end.latencyMillis - start.latencyMillis) / elapsedMillis);
    }
}
