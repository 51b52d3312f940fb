package dev.untaint.runtime.http;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Starts the virtual threads that any client can cause, so that only a few of them wait in the JDK's scheduler. That
 * does not preempt, so a backlog of computations in its queue would delay every other virtual thread. Callers bound the
 * number of threads. Thread-safe.
 */
final class ThrottledThreads {
    private static final int MAX_SCHEDULED_THREADS = 4;
    private static final Semaphore PERMITS = new Semaphore(MAX_SCHEDULED_THREADS);
    private static final Executor STARTER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("thread-starter").factory());

    private ThrottledThreads() {}

    /** Returns the thread, which may not have started yet. */
    static Thread startThread(Runnable task) {
        Thread thread = Thread.ofVirtual().unstarted(() -> {
            PERMITS.release();
            task.run();
        });
        STARTER.execute(() -> {
            PERMITS.acquireUninterruptibly();
            thread.start();
        });
        return thread;
    }
}
