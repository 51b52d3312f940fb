package dev.untaint.history;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A background thread that runs a task when it is woken, and at a fixed interval. A task that fails is retried at the
 * next interval, so a full disk needs no operator once it has space again.
 */
final class Worker implements AutoCloseable {
    interface Task {
        /** Returns whether more work is ready. */
        boolean run() throws IOException;
    }

    private static final long INTERVAL_MILLIS = 250;
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

    private final Semaphore wakeUps = new Semaphore(0);
    private final Thread thread;
    private final Task task;
    private volatile boolean closed;

    Worker(String name, Task task) {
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
        boolean failing = false;
        while (!closed) {
            boolean ready = false;
            try {
                ready = task.run();
                failing = false;
            } catch (IOException | RuntimeException error) {
                if (!failing && !closed) {
                    LOGGER.warn("{} failed, and retries every {} ms", thread.getName(), INTERVAL_MILLIS, error);
                }
                failing = true;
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
}
