package dev.untaint.model.repair;

/**
 * The clients' requests that shards have completed since a repair began to work. Totals also cover the time in which a
 * shard stalled, and so could not report.
 *
 * @param baselineRate the requests per second before the repair
 * @param constrainedRate that rate, with each shard's part multiplied by its shortage of CPU at that time
 * @param expected what the shards would have completed at that rate
 */
public record LiveLoad(long baselineRate, long constrainedRate, Totals expected, Totals actual) {
    public static final LiveLoad NONE = new LiveLoad(0, 0, Totals.ZERO, Totals.ZERO);

    /** The baseline is the mean over at least this time. */
    public static final long MIN_BASELINE_MILLIS = 3_000;

    /** {@code latencyMillis} sums the latencies, so it is the elapsed time multiplied by the mean concurrency. */
    public record Totals(long requestCount, long latencyMillis) {
        public static final Totals ZERO = new Totals(0, 0);

        public Totals add(Totals other) {
            return new Totals(requestCount + other.requestCount, latencyMillis + other.latencyMillis);
        }

        public Totals subtract(Totals other) {
            return new Totals(requestCount - other.requestCount, latencyMillis - other.latencyMillis);
        }

        public Totals multiply(double factor) {
            return new Totals(Math.round(requestCount * factor), Math.round(latencyMillis * factor));
        }
    }

    public LiveLoad merge(LiveLoad other) {
        return new LiveLoad(
                baselineRate + other.baselineRate,
                constrainedRate + other.constrainedRate,
                expected.add(other.expected),
                actual.add(other.actual));
    }
}
