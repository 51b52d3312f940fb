package dev.untaint.server.admin.scan;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.transport.BackgroundPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the scans that take time in proportion to an incident. Those of members, of changes and of the log have a queue
 * each, since the second wait for shards and the third are long. Each scan has a pool of its own, which leaves a busy
 * machine's cores to live traffic.
 */
public final class ScanThreads implements AutoCloseable {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** A thread's buffers and its copies of large records are outside the memory budget, and take a part of this. */
    private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

    private static final int THREADS_PER_SCAN =
            Math.clamp(Math.min(CORE_COUNT, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD), 1, 8);
    private static final int MAX_WAITING_SCANS = 16;

    private final ThreadPoolExecutor logExecutor = createExecutor();
    private final ThreadPoolExecutor memberExecutor = createExecutor();
    private final ThreadPoolExecutor changeExecutor = createExecutor();

    /** Throws 503 if too many scans are waiting. */
    void requireCapacity(ReportPart part) {
        if (selectExecutor(part).getQueue().size() >= MAX_WAITING_SCANS) {
            throw ApiException.createUnavailable("the limit of " + MAX_WAITING_SCANS + " waiting scans is reached");
        }
    }

    /** Runs {@code scan} after those that are waiting, and waits for it. */
    void run(ReportPart part, Consumer<ScanTasks> scan) throws Exception {
        CompletableFuture<ScanTasks> result = new CompletableFuture<>();
        selectExecutor(part).execute(() -> {
            // Closing the pool waits for the scan.
            try (BackgroundPool pool = new BackgroundPool(Runnable::run, THREADS_PER_SCAN)) {
                ScanTasks tasks = new ScanTasks(pool);
                Supplier<ScanTasks> task = () -> {
                    scan.accept(tasks);
                    return tasks;
                };
                pool.submit(task, result::complete, result::completeExceptionally);
            }
        });
        try {
            result.get();
        } catch (ExecutionException error) {
            throw error.getCause() instanceof Exception cause ? cause : error;
        }
    }

    @Override
    public void close() {
        // No interrupt, which would close the history's files. A scan ends when its connection does.
        logExecutor.shutdown();
        memberExecutor.shutdown();
        changeExecutor.shutdown();
    }

    private ThreadPoolExecutor selectExecutor(ReportPart part) {
        if (part.readsLog()) {
            return logExecutor;
        }
        return part == ReportPart.MEMBERS ? memberExecutor : changeExecutor;
    }

    private static ThreadPoolExecutor createExecutor() {
        return new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("admin-scan-", 0).daemon().factory());
    }
}
