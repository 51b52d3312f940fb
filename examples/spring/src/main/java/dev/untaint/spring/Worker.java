package dev.untaint.spring;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task on a thread of its own, and starts it again after each failure. */
final class Worker implements AutoCloseable {
    interface Task {
        void run() throws Exception;
    }

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Thread thread;
    private volatile boolean closed;

    Worker(String name, Task task) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> repeatTask(task));
    }

    private void repeatTask(Task task) {
        for (Duration delay = Duration.ZERO; !closed; delay = RETRY_INTERVAL) {
            try {
                Thread.sleep(delay);
                task.run();
            } catch (Exception error) {
                if (!closed) {
                    LOG.warn(
                            "{} has failed, and restarts",
                            Thread.currentThread().getName(),
                            error);
                }
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }
}
