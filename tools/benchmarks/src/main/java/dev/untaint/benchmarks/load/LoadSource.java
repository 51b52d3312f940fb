package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.Phase;
import java.util.function.BooleanSupplier;

/** Sends the phases of a workload to the gateway, from this process or from several others. */
public interface LoadSource extends AutoCloseable {
    /** Offers this source's share of {@code totalRate} requests per second. */
    LoadRun startOpenLoop(Phase phase, double totalRate, long seed);

    /** Sends this source's slice of {@code phase} as fast as it is answered, except while {@code isPaused}. */
    LoadRun startClosedLoop(Phase phase, int concurrency, BooleanSupplier isPaused);

    @Override
    void close();
}
