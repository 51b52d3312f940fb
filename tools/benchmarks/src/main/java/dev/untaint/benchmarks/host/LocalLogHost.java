package dev.untaint.benchmarks.host;

import dev.untaint.benchmarks.verification.RetryPolicy;
import dev.untaint.benchmarks.verification.SliceResult;
import dev.untaint.benchmarks.verification.SliceTask;
import dev.untaint.benchmarks.verification.SliceVerifier;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;

/** Serves the log nodes on this machine. Thread-safe. */
public final class LocalLogHost implements LogHost {
    private static final long HEAP_BYTES_PER_SLICE = 4L << 30;
    private static final int CORES_PER_SLICE = 4;

    private final ClusterFile cluster;
    private final Function<String, Optional<ProcessHandle>> findProcess;
    private final RetryPolicy retries;
    private final Semaphore slicePermits = new Semaphore(Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SLICE,
            1,
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_SLICE)));

    /** {@code findProcess} takes the name of a node. */
    public LocalLogHost(
            ClusterFile cluster, Function<String, Optional<ProcessHandle>> findProcess, Consumer<String> progress) {
        this.findProcess = findProcess;
        this.cluster = cluster;
        retries = RetryPolicy.createDefault(progress);
    }

    @Override
    public long evictFiles(LogNodeConfig node) throws IOException {
        return PageCache.evictDirectory(node.dataDirectory());
    }

    @Override
    public ProcessUsage readUsage(LogNodeConfig node) throws IOException {
        return ProcessUsage.read(getProcess(node));
    }

    @Override
    public SliceResult verifySlice(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException {
        slicePermits.acquire();
        try {
            return new SliceVerifier(task, cluster, replica, retries).run();
        } finally {
            slicePermits.release();
        }
    }

    private ProcessHandle getProcess(LogNodeConfig node) throws IOException {
        return findProcess
                .apply(node.name())
                .orElseThrow(() -> new IOException("node " + node.name() + " does not run on this machine"));
    }
}
