package dev.untaint.storage;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A background thread that runs a task when it is woken, and at a fixed interval. A task that fails is retried at the
 * next interval, so a full disk needs no operator once it has space again. The failure listener gets an
 * {@link Error} at once, and an exception after 40 failures in a row. The thread ends only when it is closed.
 */
final class Worker implements AutoCloseable {
    interface Task {
        /** Returns whether more work is ready. */
        boolean run() throws IOException;
    }

    private static final long INTERVAL_MILLIS = 250;
    private static final int MAX_FAILURE_COUNT = 40;
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

    private final Semaphore wakeUps = new Semaphore(0);
    private final Thread thread;
    private final Task task;
    private final Consumer<Throwable> failureListener;
    private volatile boolean closed;

    Worker(String name, Task task, Consumer<Throwable> failureListener) {
        this.failureListener = failureListener;
        this.task = task;
        this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::runLoop);
    }

    void start() {
        thread.start();
    }

    void wakeUp() {
        wakeUps.release();
    }

    /** Interrupts the task, which fails its next file operation, and waits for the thread. */
    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        boolean interrupted = false;
        while (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException error) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void runLoop() {
        int failureCount = 0;
        while (!closed) {
            boolean ready = false;
            try {
                ready = task.run();
                failureCount = 0;
            } catch (IOException | RuntimeException error) {
                if (failureCount == 0 && !closed) {
                    LOGGER.warn("{} failed, and retries every {} ms", thread.getName(), INTERVAL_MILLIS, error);
                }
                if (++failureCount == MAX_FAILURE_COUNT) {
                    reportFailure(error);
                }
            } catch (Error error) {
                reportFailure(error);
            }
            try {
                if (!ready && wakeUps.tryAcquire(INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                    wakeUps.drainPermits();
                }
            } catch (InterruptedException _) {
                // Only closed ends the loop: see MappedFile.clearUnmapInterrupt for another source of interrupts.
            }
        }
    }

    private void reportFailure(Throwable error) {
        failureListener.accept(new IOException(thread.getName() + " failed: " + error, error));
    }
}
