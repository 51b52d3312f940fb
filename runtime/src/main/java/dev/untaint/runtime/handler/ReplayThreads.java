package dev.untaint.runtime.handler;

import dev.untaint.model.step.HandlerBatch;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a service's code for replays, off the event loop. A replay can give a handler values that never existed
 * together, so a step that does not end is abandoned. Its thread cannot be stopped, and is replaced. Thread-safe.
 */
final class ReplayThreads {
    /** Shared by all shards of the process. It has threads only while it has work. */
    static final ReplayThreads SHARED =
            new ReplayThreads(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4), Duration.ofSeconds(10));

    private static final Logger LOG = LoggerFactory.getLogger(ReplayThreads.class);

    /** The timeout is counted in checks, so that a pause of the whole process does not use it up. */
    private static final int CHECKS_PER_TIMEOUT = 40;

    /** With this many abandoned threads that still run, batches wait, and their repair shows as blocked. */
    private static final int MAX_ABANDONED_THREADS = 8;

    private static final long IDLE_SECONDS = 5;

    private final ThreadPoolExecutor supervisors;
    private final ExecutorService workers = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("replay-", 0).factory());
    private final Semaphore workerPermits;
    private final long checkNanos;

    ReplayThreads(int threadCount, Duration stepTimeout) {
        // The engines bound the tasks in the queue.
        supervisors = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("replay-supervisor-", 0).factory());
        supervisors.allowCoreThreadTimeOut(true);
        workerPermits = new Semaphore(threadCount + MAX_ABANDONED_THREADS);
        checkNanos = stepTimeout.toNanos() / CHECKS_PER_TIMEOUT;
    }

    /** Runs {@code batch}, and then {@code onCompletion} on one of these threads, unless the batch is malformed. */
    void submit(HandlerBatch batch, Runnable onCompletion) {
        supervisors.execute(() -> {
            try {
                while (!superviseWorker(batch)) {
                    LOG.warn("A step of a replay did not end within its timeout, and was abandoned");
                }
                onCompletion.run();
            } catch (ExecutionException error) {
                LOG.error("A task of a replay failed", error.getCause());
            } catch (InterruptedException error) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Returns false if it has abandoned the worker. */
    private boolean superviseWorker(HandlerBatch batch) throws InterruptedException, ExecutionException {
        workerPermits.acquire();
        Future<Boolean> worker = workers.submit(() -> {
            try {
                return batch.runSteps();
            } finally {
                workerPermits.release();
            }
        });
        long progress = -1;
        for (int checkCount = 0; checkCount < CHECKS_PER_TIMEOUT || !batch.abandonStep(progress); ) {
            try {
                return worker.get(checkNanos, TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                long previous = progress;
                progress = batch.getProgress();
                checkCount = progress == previous ? checkCount + 1 : 0;
            }
        }
        worker.cancel(true);
        return false;
    }
}
