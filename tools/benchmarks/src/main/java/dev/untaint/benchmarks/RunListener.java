package dev.untaint.benchmarks;

import java.time.Instant;
import java.util.Optional;

/** The caller's part in a run. */
@FunctionalInterface
public interface RunListener {
    /** Thread-safe. */
    void printProgress(String message);

    /** Receives the figures that are known before the verification. A later result replaces an earlier one. */
    default void saveUnverifiedResult(BenchmarkResult result) {}

    /** Returns when to submit the repair, or empty for the end of the lead-in. Live traffic runs while it blocks. */
    default Optional<Instant> awaitSubmitTime() throws InterruptedException {
        return Optional.empty();
    }
}
