package dev.untaint.benchmarks.host;

import java.io.IOException;
import java.time.Duration;

/**
 * The kernel's counters of a process, or their growth in an interval.
 *
 * @param clockNanos the time of the reading, on the machine's monotonic clock
 */
public record ProcessUsage(long clockNanos, long cpuNanos, long storageReadBytes) {
    public static ProcessUsage read(ProcessHandle process) throws IOException {
        Duration cpuTime = process.info()
                .totalCpuDuration()
                .orElseThrow(() -> new IOException("process " + process + " has ended"));
        return new ProcessUsage(System.nanoTime(), cpuTime.toNanos(), IoCounters.readStorageBytes(process));
    }

    public ProcessUsage minus(ProcessUsage earlier) {
        return new ProcessUsage(
                clockNanos - earlier.clockNanos,
                cpuNanos - earlier.cpuNanos,
                storageReadBytes - earlier.storageReadBytes);
    }

    /** Returns what this interval used beyond the rates of the interval {@code baseline}. */
    public ProcessUsage subtractRates(ProcessUsage baseline) {
        double scale = (double) clockNanos / baseline.clockNanos;
        return minus(
                new ProcessUsage(0, (long) (scale * baseline.cpuNanos), (long) (scale * baseline.storageReadBytes)));
    }
}
