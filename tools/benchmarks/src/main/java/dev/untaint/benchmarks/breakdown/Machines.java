package dev.untaint.benchmarks.breakdown;

import java.io.IOException;

/** Measures the machines of a cluster, each named by its host. Implementations are thread-safe. */
public interface Machines {
    /** Measures the disk of the host's first log node. */
    DiskSpeed measureDisk(String host) throws IOException, InterruptedException;

    /** Discards any earlier samples. */
    void startSampling(String host) throws IOException, InterruptedException;

    /** Returns the samples since {@code fromMicros}. All times are on this process's {@link System#nanoTime}. */
    Samples stopSampling(String host, long fromMicros) throws IOException, InterruptedException;
}
