package dev.untaint.core.trace.closure;

import dev.untaint.core.cluster.Background;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a phase, in parallel if they are worth the hand-off to other threads. */
public final class Workers {
    /** One unit of work is about one lookup or record read. Less than this takes about as long as waking a thread. */
    private static final long MIN_PARALLEL_WORK = 256;

    private final @Nullable Background background;

    /** Without {@code background}, all tasks run on the calling thread, which may then be any thread. */
    public Workers(@Nullable Background background) {
        this.background = background;
    }

    public int getParallelism() {
        return background == null ? 1 : background.getParallelism();
    }

    public void runTasks(int taskCount, long estimatedWork, IntConsumer task) {
        if (background != null && taskCount > 1 && estimatedWork >= MIN_PARALLEL_WORK) {
            background.runParallel(taskCount, task);
        } else {
            for (int index = 0; index < taskCount; index++) {
                task.accept(index);
            }
        }
    }
}
