package dev.untaint.benchmarks.host;

import dev.untaint.benchmarks.verification.SliceResult;
import dev.untaint.benchmarks.verification.SliceTask;
import dev.untaint.benchmarks.verification.SliceWorker;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Serves the log nodes on this machine. Thread-safe. */
public final class LocalLogHost implements LogHost {
    private final Function<String, Optional<ProcessHandle>> findProcess;
    private final SliceWorker slices;

    /** {@code findProcess} takes the name of a node. */
    public LocalLogHost(
            ClusterFile cluster, Function<String, Optional<ProcessHandle>> findProcess, Consumer<String> progress) {
        this.findProcess = findProcess;
        slices = new SliceWorker(cluster, progress);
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
        return slices.verifySlice(replica, task);
    }

    private ProcessHandle getProcess(LogNodeConfig node) throws IOException {
        return findProcess
                .apply(node.name())
                .orElseThrow(() -> new IOException("node " + node.name() + " does not run on this machine"));
    }
}
