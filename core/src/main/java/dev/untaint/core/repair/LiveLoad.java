package dev.untaint.core.repair;

/** The clients' requests that shards complete during a repair's work, and that they completed before it. */
public record LiveLoad(Rates baseline, Rates current) {
    public static final LiveLoad NONE = new LiveLoad(Rates.ZERO, Rates.ZERO);

    /** The baseline is the mean over this time. */
    public static final long BASELINE_MILLIS = 3_000;

    /** {@code latencyMillisPerSecond} sums the latencies, so it is 1,000 times the mean concurrency. */
    public record Rates(long requestsPerSecond, long latencyMillisPerSecond) {
        public static final Rates ZERO = new Rates(0, 0);

        Rates merge(Rates other) {
            return new Rates(
                    requestsPerSecond + other.requestsPerSecond, latencyMillisPerSecond + other.latencyMillisPerSecond);
        }
    }

    public LiveLoad merge(LiveLoad other) {
        return new LiveLoad(baseline.merge(other.baseline), current.merge(other.current));
    }
}
