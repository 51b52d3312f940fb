package dev.untaint.benchmarks.metrics;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;

/**
 * The always-on figures, on the live mix before the repair.
 *
 * @param achievedRate the requests per second that were due and succeeded within the measured window
 * @param callsPerUserRequest as the shards counted them, with child requests
 */
public record BaselineMetrics(
        double offeredRate,
        double achievedRate,
        double queryP50Millis,
        double queryP99Millis,
        double commandP50Millis,
        double commandP99Millis,
        double cpuMicrosPerCall,
        double serviceCpuMicrosPerCall,
        double logCpuMicrosPerCall,
        double logBytesPerCall,
        double callsPerUserRequest) {

    /**
     * Computes the figures.
     *
     * @param samples the whole phase, with its warm-up
     * @param window the measured part of the phase
     * @param windowUsage the growth of the counters over {@code window}
     * @param phaseCallCount the calls of the whole phase
     * @param phaseLogBytes the growth of the sealed history over the whole phase
     */
    public static BaselineMetrics compute(
            SampleLog samples, Interval window, Usage windowUsage, long phaseCallCount, long phaseLogBytes) {
        Latencies latencies = Latencies.measure(samples, window);
        long achievedCount = samples.stream()
                .filter(sample -> sample.isSuccessful()
                        && window.contains(sample.intendedNanos())
                        && window.contains(sample.getCompletionNanos()))
                .count();
        double serviceMicros = windowUsage.serviceCpuNanos() / 1e3 / windowUsage.calls();
        double logMicros = windowUsage.logCpuNanos() / 1e3 / windowUsage.calls();
        return new BaselineMetrics(
                latencies.getCount() / window.getSeconds(),
                achievedCount / window.getSeconds(),
                latencies.getQueryMillis(50),
                latencies.getQueryMillis(99),
                latencies.getCommandMillis(50),
                latencies.getCommandMillis(99),
                serviceMicros + logMicros,
                serviceMicros,
                logMicros,
                (double) phaseLogBytes / phaseCallCount,
                (double) phaseCallCount
                        / samples.stream().filter(Sample::isSuccessful).count());
    }
}
