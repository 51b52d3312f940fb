package dev.untaint.benchmarks.metrics;

import dev.untaint.benchmarks.load.SampleLog;
import org.HdrHistogram.Histogram;

/**
 * The shape of the requests that were sent. Calls include the root and the child request's calls.
 *
 * @param depthP50 the median depth of the synchronous call tree
 */
public record TrafficShape(
        double queryShare,
        double callsMean,
        long callsP50,
        long callsP99,
        long depthP50,
        long depthP90,
        long depthMax) {

    public static TrafficShape compute(SampleLog samples) {
        var calls = new Histogram(4);
        var depths = new Histogram(2);
        samples.stream().forEach(sample -> {
            calls.recordValue(sample.callCount() + sample.kind().getChildCallCount());
            depths.recordValue(sample.depth());
        });
        long queryCount =
                samples.stream().filter(sample -> !sample.kind().isCommand()).count();
        return new TrafficShape(
                (double) queryCount / calls.getTotalCount(),
                calls.getMean(),
                calls.getValueAtPercentile(50),
                calls.getValueAtPercentile(99),
                depths.getValueAtPercentile(50),
                depths.getValueAtPercentile(90),
                depths.getMaxValue());
    }
}
