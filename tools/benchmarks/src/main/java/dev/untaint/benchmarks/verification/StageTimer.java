package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.metrics.ProcessTimes;
import java.time.Duration;
import java.util.function.Consumer;

/** Logs the duration of each stage of a verification, with the CPU time of this process. Owned by one thread. */
final class StageTimer {
    private final Consumer<String> progress;
    private long startNanos = System.nanoTime();
    private Duration startCpuTime = ProcessTimes.getCpuTime();

    StageTimer(Consumer<String> progress) {
        this.progress = progress;
    }

    /** Ends the stage that did {@code description}, and starts the next. */
    void finishStage(String description) {
        finishStage(description, "");
    }

    /** Like {@link #finishStage(String)}, with the number of violations that all stages have found so far. */
    void finishCheck(String description, long violationCount) {
        finishStage(description, violationCount == 0 ? ": no violation" : ": %,d VIOLATIONS".formatted(violationCount));
    }

    private void finishStage(String description, String verdict) {
        long endNanos = System.nanoTime();
        Duration endCpuTime = ProcessTimes.getCpuTime();
        Runtime runtime = Runtime.getRuntime();
        progress.accept("  %s in %.1f s (%.1f s of CPU, %,d MiB of heap in use)%s"
                .formatted(
                        description,
                        (endNanos - startNanos) / 1e9,
                        endCpuTime.minus(startCpuTime).toMillis() / 1e3,
                        (runtime.totalMemory() - runtime.freeMemory()) >> 20,
                        verdict));
        startNanos = endNanos;
        startCpuTime = endCpuTime;
    }
}
