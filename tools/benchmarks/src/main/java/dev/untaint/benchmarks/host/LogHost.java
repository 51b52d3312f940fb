package dev.untaint.benchmarks.host;

import dev.untaint.benchmarks.verification.SliceRunner;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;

/** What the benchmark needs from the machine of a log node. Implementations are thread-safe. */
public interface LogHost extends SliceRunner {
    /**
     * Evicts the files of {@code node} from the page cache.
     *
     * @return the bytes that stay, because a process has mapped them
     */
    long evictFiles(LogNodeConfig node) throws IOException, InterruptedException;

    ProcessUsage readUsage(LogNodeConfig node) throws IOException, InterruptedException;
}
