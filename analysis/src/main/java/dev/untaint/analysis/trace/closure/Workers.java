package dev.untaint.analysis.trace.closure;

import dev.untaint.protocol.environment.Background;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a phase, in parallel if they are worth the hand-off to other threads, and times the phases. */
public final class Workers {
    /** One unit of work is about one lookup or record read. Less than this takes about as long as waking a thread. */
    private static final long MIN_PARALLEL_WORK = 256;

    private final @Nullable Background background;
    private LongSupplier clockMillis = () -> 0;
    private PhaseTimes times = new PhaseTimes();
    private @Nullable TracePhase phase;
    private long phaseStartMillis;

    /** Without {@code background}, all tasks run on the calling thread, which may then be any thread. */
    public Workers(@Nullable Background background) {
        this.background = background;
    }

    public int getParallelism() {
        return background == null ? 1 : background.getParallelism();
    }

    public void runTasks(int taskCount, long estimatedWork, IntConsumer task) {
        if (background != null && taskCount > 1 && estimatedWork >= MIN_PARALLEL_WORK) {
            runParallel(background, taskCount, task);
        } else {
            for (int index = 0; index < taskCount; index++) {
                task.accept(index);
            }
        }
    }

    /** Any thread may call {@code monotonicMillis}. No result depends on it. */
    public void setClock(LongSupplier monotonicMillis) {
        clockMillis = monotonicMillis;
    }

    /** Ends the current phase, and starts {@code next} unless that is null. */
    public void enterPhase(@Nullable TracePhase next) {
        long nowMillis = clockMillis.getAsLong();
        if (phase != null) {
            times.add(phase, nowMillis - phaseStartMillis, nowMillis - phaseStartMillis);
        }
        phase = next;
        phaseStartMillis = nowMillis;
    }

    /** Returns the times since the last call. */
    public PhaseTimes drainTimes() {
        PhaseTimes drained = times;
        times = new PhaseTimes();
        return drained;
    }

    private void runParallel(Background threads, int taskCount, IntConsumer task) {
        AtomicLong taskMillis = new AtomicLong();
        long startMillis = clockMillis.getAsLong();
        threads.runParallel(taskCount, index -> {
            long taskStartMillis = clockMillis.getAsLong();
            task.accept(index);
            taskMillis.addAndGet(clockMillis.getAsLong() - taskStartMillis);
        });
        if (phase != null) {
            times.add(phase, 0, taskMillis.get() - (clockMillis.getAsLong() - startMillis));
        }
    }
}
