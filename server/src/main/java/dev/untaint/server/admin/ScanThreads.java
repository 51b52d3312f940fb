package dev.untaint.server.admin;

import dev.untaint.server.admin.format.ApiException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the scans that take time in proportion to an incident. There are few threads, so that scans leave the other
 * cores to live traffic, and they are platform threads, so that a scan never occupies a carrier of the other calls.
 * Past the limit of waiting scans, a call gets 503.
 */
final class ScanThreads implements AutoCloseable {
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);
    private static final int MAX_WAITING_SCANS = 16;

    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("admin-scan-", 0).daemon().factory());

    /** Returns a writer that runs {@code scan} on these threads, and waits for it. */
    Routing.ListWriter wrap(Routing.ListWriter scan) {
        if (executor.getQueue().size() >= MAX_WAITING_SCANS) {
            throw ApiException.createUnavailable("the limit of " + MAX_WAITING_SCANS + " waiting scans is reached");
        }
        return json -> {
            try {
                executor.submit(() -> {
                            scan.write(json);
                            return json;
                        })
                        .get();
            } catch (ExecutionException error) {
                throw error.getCause() instanceof Exception cause ? cause : error;
            }
        };
    }

    @Override
    public void close() {
        // No interrupt, which would close the history's files. A scan ends when its connection does.
        executor.shutdown();
    }
}
