package dev.untaint.server.admin.scan;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.transport.BackgroundPool;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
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

    private final ThreadPoolExecutor logExecutor = createExecutor(1);
    private final ThreadPoolExecutor memberExecutor = createExecutor(1);
    private final ThreadPoolExecutor changeExecutor = createExecutor(1);
    private final ThreadPoolExecutor pageExecutor = createExecutor(CORE_COUNT);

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
        getResult(result);
    }

    /**
     * Runs {@code encodePage}, and waits for it. On the caller's virtual thread, as many pages as there are cores would
     * keep all other admin calls from running.
     */
    public byte[] runPage(Callable<byte[]> encodePage) throws Exception {
        return getResult(pageExecutor.submit(encodePage));
    }

    private static <T> T getResult(Future<T> result) throws Exception {
        try {
            return result.get();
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
        pageExecutor.shutdown();
    }

    private ThreadPoolExecutor selectExecutor(ReportPart part) {
        if (part.readsLog()) {
            return logExecutor;
        }
        return part == ReportPart.MEMBERS ? memberExecutor : changeExecutor;
    }

    private static ThreadPoolExecutor createExecutor(int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("admin-scan-", 0).daemon().factory());
    }
}
