package dev.untaint.benchmarks;

import dev.untaint.benchmarks.breakdown.BreakdownRecorder;
import dev.untaint.benchmarks.breakdown.Machines;
import dev.untaint.config.ClusterFile;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The caller's part in a run. */
@FunctionalInterface
public interface RunListener {
    /** Thread-safe. */
    void printProgress(String message);

    /** Receives the figures that are known before the verification. A later result replaces an earlier one. */
    default void saveUnverifiedResult(BenchmarkResult result) {}

    /**
     * Returns the recorder of where the repair's time goes, or null if the caller has no use for that.
     *
     * @param localMachine present if the benchmark has started the cluster on this machine
     */
    default @Nullable BreakdownRecorder createRecorder(ClusterFile cluster, @Nullable Machines localMachine) {
        return null;
    }

    /** Returns when to submit the repair, or empty for the end of the lead-in. Live traffic runs while it blocks. */
    default Optional<Instant> awaitSubmitTime() throws InterruptedException {
        return Optional.empty();
    }
}
