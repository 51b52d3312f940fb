package dev.untaint.benchmarks.verification;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Runs the stages of slices in this process, and keeps the slices of a replay between them. Thread-safe. */
public final class SliceWorker implements SliceRunner {
    private static final long HEAP_BYTES_PER_SLICE = 4L << 30;
    private static final int CORES_PER_SLICE = 4;

    private final ClusterFile cluster;
    private final RetryPolicy retries;
    private final Map<String, ReplaySliceVerifier> openSlices = new ConcurrentHashMap<>();
    private final Semaphore removalPermits = new Semaphore(Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SLICE,
            1,
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_SLICE)));

    public SliceWorker(ClusterFile cluster, Consumer<String> progress) {
        this.cluster = cluster;
        retries = RetryPolicy.createDefault(progress);
    }

    @Override
    public SliceResult verifySlice(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException {
        return switch (task.stage()) {
            case VERIFY_REMOVAL -> verifyRemoval(replica, task);
            case OPEN_REPLAY -> openReplay(replica, task);
            case READ_WRITES -> getOpenSlice(task).readWrites(task.payload());
            case FINISH_REPLAY -> finishReplay(task);
        };
    }

    private SliceResult verifyRemoval(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException {
        removalPermits.acquire();
        try (var source = new SliceSource(task, cluster, replica, retries)) {
            return RemovalSliceVerifier.verify(task, source, new StageTimer(retries.log()));
        } finally {
            removalPermits.release();
        }
    }

    private SliceResult openReplay(LogNodeConfig replica, SliceTask task) throws InterruptedException {
        var slice = new ReplaySliceVerifier(task, new SliceSource(task, cluster, replica, retries), retries.log());
        // A verification that has failed leaves its slices open.
        Optional.ofNullable(openSlices.put(task.describeSlice(), slice)).ifPresent(ReplaySliceVerifier::close);
        return slice.open();
    }

    private SliceResult finishReplay(SliceTask task) throws IOException, InterruptedException {
        try (ReplaySliceVerifier slice = getOpenSlice(task)) {
            openSlices.remove(task.describeSlice());
            return slice.finish(task.payload());
        }
    }

    private ReplaySliceVerifier getOpenSlice(SliceTask task) throws IOException {
        ReplaySliceVerifier slice = openSlices.get(task.describeSlice());
        if (slice == null) {
            throw new IOException(task.describeSlice() + " is not open in this process");
        }
        return slice;
    }
}
