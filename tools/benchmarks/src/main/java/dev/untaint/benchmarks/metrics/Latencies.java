package dev.untaint.benchmarks.metrics;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;
import org.HdrHistogram.Histogram;

/** The latency distributions of queries and of commands, failed requests included. Not thread-safe. */
final class Latencies {
    private final Histogram queryMicros;
    private final Histogram commandMicros;

    Latencies(int significantDigits) {
        queryMicros = new Histogram(significantDigits);
        commandMicros = new Histogram(significantDigits);
    }

    /** Returns the latencies of the requests that were due in {@code interval}. */
    static Latencies measure(SampleLog samples, Interval interval) {
        var latencies = new Latencies(3);
        samples.stream()
                .filter(sample -> interval.contains(sample.intendedNanos()))
                .forEach(latencies::add);
        return latencies;
    }

    void add(Sample sample) {
        (sample.kind().isCommand() ? commandMicros : queryMicros).recordValue(sample.latencyMicros());
    }

    long getCount() {
        return queryMicros.getTotalCount() + commandMicros.getTotalCount();
    }

    double getQueryMillis(double percentile) {
        return queryMicros.getValueAtPercentile(percentile) / 1e3;
    }

    double getCommandMillis(double percentile) {
        return commandMicros.getValueAtPercentile(percentile) / 1e3;
    }
}
