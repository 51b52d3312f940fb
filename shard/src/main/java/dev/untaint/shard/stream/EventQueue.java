package dev.untaint.shard.stream;

import java.util.ArrayDeque;

/** Runs tasks one after another on the owner thread, so that no callback re-enters the shard and no chain recurses. */
public final class EventQueue {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private Runnable recovery = () -> {};
    private boolean running;

    /** Sets what runs right after a task has thrown, before any other task. */
    public void setRecovery(Runnable recovery) {
        this.recovery = recovery;
    }

    /** Runs {@code task} now, or after the current task and those already queued. Rethrows what a task throws. */
    public void execute(Runnable task) {
        tasks.add(task);
        if (running) {
            return;
        }
        running = true;
        try {
            for (Runnable next = tasks.poll(); next != null; next = tasks.poll()) {
                next.run();
            }
        } catch (RuntimeException | VirtualMachineError error) {
            recovery.run();
            throw error;
        } finally {
            running = false;
        }
    }
}
