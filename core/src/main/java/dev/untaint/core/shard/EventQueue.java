package dev.untaint.core.shard;

import java.util.ArrayDeque;

/** Runs tasks one after another on the owner thread, so that no callback re-enters the shard and no chain recurses. */
final class EventQueue {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean running;

    /** Runs {@code task} now, or after the current task and those already queued. */
    void execute(Runnable task) {
        tasks.add(task);
        if (running) {
            return;
        }
        running = true;
        try {
            for (Runnable next = tasks.poll(); next != null; next = tasks.poll()) {
                next.run();
            }
        } finally {
            running = false;
        }
    }
}
