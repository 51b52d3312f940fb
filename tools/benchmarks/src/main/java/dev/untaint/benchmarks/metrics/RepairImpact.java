package dev.untaint.benchmarks.metrics;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a repair did to live traffic. A ratio is the share of the requests outside the closure, by the time that they
 * were due, that succeeded within 1 s.
 *
 * @param worstWindowRatio the lowest ratio of any 1 s window, in steps of 100 ms, that starts during the repair and,
 *     if the repair is long enough, ends at most one step after it
 */
public record RepairImpact(
        double untaintedThroughputRatio,
        double worstWindowRatio,
        double queryP99MillisDuringRepair,
        double commandP99MillisDuringRepair) {
    private static final int DEADLINE_MICROS = 1_000_000;
    private static final int BUCKETS_PER_WINDOW = 10;

    /**
     * Computes the figures.
     *
     * @param repair from submitting the repair until it was done
     * @param isMember whether a request id is in the closure
     */
    public static RepairImpact compute(SampleLog samples, Interval repair, LongPredicate isMember) {
        int bucketCount =
                (int) Math.max(BUCKETS_PER_WINDOW, Math.ceilDiv(repair.getLengthNanos(), TimeSeries.BUCKET_NANOS));
        var covered = new Interval(repair.startNanos(), repair.startNanos() + bucketCount * TimeSeries.BUCKET_NANOS);
        var total = new Tally();
        List<Tally> buckets = Stream.generate(Tally::new).limit(bucketCount).toList();
        samples.stream()
                .filter(sample -> covered.contains(sample.intendedNanos()) && !isMember.test(sample.requestId()))
                .forEach(sample -> {
                    buckets.get((int) ((sample.intendedNanos() - repair.startNanos()) / TimeSeries.BUCKET_NANOS))
                            .add(sample);
                    if (repair.contains(sample.intendedNanos())) {
                        total.add(sample);
                    }
                });
        double worstRatio = IntStream.rangeClosed(0, bucketCount - BUCKETS_PER_WINDOW)
                .mapToDouble(first -> computeRatio(buckets.subList(first, first + BUCKETS_PER_WINDOW)))
                .min()
                .orElseThrow();
        Latencies latencies = Latencies.measure(samples, repair);
        return new RepairImpact(
                computeRatio(List.of(total)), worstRatio, latencies.getQueryMillis(99), latencies.getCommandMillis(99));
    }

    private static double computeRatio(List<Tally> tallies) {
        long offeredCount =
                tallies.stream().mapToLong(tally -> tally.offeredCount).sum();
        long servedCount =
                tallies.stream().mapToLong(tally -> tally.servedCount).sum();
        return offeredCount == 0 ? 1 : (double) servedCount / offeredCount;
    }

    private static final class Tally {
        private long offeredCount;
        private long servedCount;

        void add(Sample sample) {
            offeredCount++;
            if (sample.isSuccessful() && sample.latencyMicros() <= DEADLINE_MICROS) {
                servedCount++;
            }
        }
    }
}
