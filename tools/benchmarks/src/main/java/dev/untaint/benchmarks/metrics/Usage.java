package dev.untaint.benchmarks.metrics;

/**
 * Counters summed over the processes of a cluster.
 *
 * @param calls the handler invocations of all shards
 */
public record Usage(long calls, long serviceCpuNanos, long logCpuNanos) {
    public static final Usage ZERO = new Usage(0, 0, 0);

    public Usage plus(Usage other) {
        return new Usage(calls + other.calls, serviceCpuNanos + other.serviceCpuNanos, logCpuNanos + other.logCpuNanos);
    }

    public Usage minus(Usage other) {
        return new Usage(calls - other.calls, serviceCpuNanos - other.serviceCpuNanos, logCpuNanos - other.logCpuNanos);
    }
}
