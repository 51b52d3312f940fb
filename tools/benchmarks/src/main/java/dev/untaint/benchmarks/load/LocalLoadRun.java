package dev.untaint.benchmarks.load;

import java.util.List;

/** A phase that a {@link LoadGenerator} is running. Thread-safe. */
final class LocalLoadRun implements LoadRun {
    private final List<Driver> drivers;

    LocalLoadRun(List<Driver> drivers) {
        this.drivers = drivers;
        drivers.forEach(Driver::start);
    }

    @Override
    public Progress getProgress() {
        return drivers.stream()
                .map(driver -> new Progress(
                        driver.getCompletedCount(), driver.getResult().isDone()))
                .reduce(Progress.EMPTY, Progress::plus);
    }

    @Override
    public SampleLog stop() {
        drivers.forEach(Driver::stop);
        var samples = new SampleLog();
        drivers.forEach(driver -> samples.merge(driver.getResult().join()));
        return samples;
    }
}
