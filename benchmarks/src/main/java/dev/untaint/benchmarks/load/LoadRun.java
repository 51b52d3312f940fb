package dev.untaint.benchmarks.load;

import java.util.List;

/** A phase that the generator is running. Thread-safe. */
public final class LoadRun {
    private final List<Driver> drivers;

    LoadRun(List<Driver> drivers) {
        this.drivers = drivers;
        drivers.forEach(Driver::start);
    }

    public long getCompletedCount() {
        return drivers.stream().mapToLong(Driver::getCompletedCount).sum();
    }

    public boolean isFinished() {
        return drivers.stream().allMatch(driver -> driver.getResult().isDone());
    }

    /** Issues no further requests, waits until those in flight have ended or timed out, and returns all samples. */
    public SampleLog stop() {
        drivers.forEach(Driver::stop);
        var samples = new SampleLog();
        drivers.forEach(driver -> samples.merge(driver.getResult().join()));
        return samples;
    }
}
