package dev.untaint.benchmarks.metrics;

import dev.untaint.benchmarks.load.SampleLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Throughput and latency in buckets of 100 ms. */
public final class TimeSeries {
    static final long BUCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private TimeSeries() {}

    /**
     * One bucket. Latencies are those of the requests that were due in it.
     *
     * @param startMillis relative to the origin, so negative before it
     * @param achievedRate the successful responses per second that arrived in the bucket
     * @param failedCounts the requests that were due in the bucket and failed, by HTTP status
     */
    public record Point(
            long startMillis,
            double offeredRate,
            double achievedRate,
            Map<Integer, Long> failedCounts,
            double queryP50Millis,
            double queryP99Millis,
            double commandP50Millis,
            double commandP99Millis) {}

    /** Returns the buckets that lie wholly in {@code span}, aligned so that one starts at {@code originNanos}. */
    public static List<Point> compute(SampleLog samples, Interval span, long originNanos) {
        long firstBucket = Math.ceilDiv(span.startNanos() - originNanos, BUCKET_NANOS);
        int count = (int) Math.max(0, Math.floorDiv(span.endNanos() - originNanos, BUCKET_NANOS) - firstBucket);
        long startNanos = originNanos + firstBucket * BUCKET_NANOS;
        var covered = new Interval(startNanos, startNanos + count * BUCKET_NANOS);
        List<Latencies> latencies =
                Stream.generate(() -> new Latencies(2)).limit(count).toList();
        long[] achievedCounts = new long[count];
        List<Map<Integer, Long>> failedCounts =
                Stream.<Map<Integer, Long>>generate(TreeMap::new).limit(count).toList();
        samples.stream().forEach(sample -> {
            if (covered.contains(sample.intendedNanos())) {
                int index = (int) ((sample.intendedNanos() - startNanos) / BUCKET_NANOS);
                latencies.get(index).add(sample);
                if (!sample.isSuccessful()) {
                    failedCounts.get(index).merge(sample.status(), 1L, Long::sum);
                }
            }
            if (sample.isSuccessful() && covered.contains(sample.getCompletionNanos())) {
                achievedCounts[(int) ((sample.getCompletionNanos() - startNanos) / BUCKET_NANOS)]++;
            }
        });
        return IntStream.range(0, count)
                .mapToObj(index -> createPoint(
                        firstBucket + index, latencies.get(index), achievedCounts[index], failedCounts.get(index)))
                .toList();
    }

    private static Point createPoint(
            long bucket, Latencies latencies, long achievedCount, Map<Integer, Long> failedCounts) {
        return new Point(
                TimeUnit.NANOSECONDS.toMillis(bucket * BUCKET_NANOS),
                latencies.getCount() * 1e9 / BUCKET_NANOS,
                achievedCount * 1e9 / BUCKET_NANOS,
                failedCounts,
                latencies.getQueryMillis(50),
                latencies.getQueryMillis(99),
                latencies.getCommandMillis(50),
                latencies.getCommandMillis(99));
    }
}
