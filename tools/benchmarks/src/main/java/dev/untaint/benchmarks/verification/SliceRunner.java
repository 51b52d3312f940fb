package dev.untaint.benchmarks.verification;

import dev.untaint.config.LogNodeConfig;
import java.io.IOException;

/** Passes a task to the {@link SliceWorker} on the machine of a log node. Thread-safe. */
public interface SliceRunner {
    SliceResult verifySlice(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException;
}
