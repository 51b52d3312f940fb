package dev.untaint.server.admin.scan;

import dev.untaint.core.report.scan.ScanTasks;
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
 * Runs the scans that take time in proportion to an incident, few at a time. Each has a pool of its own, so that a slow
 * reader blocks no other scan. The pools leave a busy machine's cores to live traffic, as a tracer's does.
 */
public final class ScanThreads implements AutoCloseable {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int MAX_RUNNING_SCANS = Math.clamp(CORE_COUNT / 4, 1, 2);

    /** A thread's buffers and its copies of large records are outside the memory budget, and take a part of this. */
    private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

    private static final int THREADS_PER_SCAN =
            Math.clamp(Math.min(CORE_COUNT / 2, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD), 1, 8);
    private static final int MAX_WAITING_SCANS = 16;

    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            MAX_RUNNING_SCANS,
            MAX_RUNNING_SCANS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("admin-scan-", 0).daemon().factory());

    /** Throws 503 if too many scans are waiting. */
    void requireCapacity() {
        if (executor.getQueue().size() >= MAX_WAITING_SCANS) {
            throw ApiException.createUnavailable("the limit of " + MAX_WAITING_SCANS + " waiting scans is reached");
        }
    }

    /** Runs {@code scan} after those that are waiting, and waits for it. */
    void run(Consumer<ScanTasks> scan) throws Exception {
        CompletableFuture<ScanTasks> result = new CompletableFuture<>();
        executor.execute(() -> {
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
        executor.shutdown();
    }
}
