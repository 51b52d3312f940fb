package dev.untaint.simulator.environment;

import dev.untaint.protocol.environment.Background;
import dev.untaint.protocol.environment.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * One life of a process: its owner thread, timers and background threads.
 *
 * <pre>
 * RUNNING <-> PAUSED      events wait while it is paused
 *    +----------+-> CRASHED   events are dropped
 * </pre>
 */
public final class SimulatedProcess implements Clock, Background {
    private static final double SLOW_TASK_PROBABILITY = 0.02;
    private static final int MAX_PARALLELISM = 4;
    private static final int SLOW_RUN_PERCENT = 3;

    private enum State {
        RUNNING,
        PAUSED,
        CRASHED
    }

    /** Ends a background task without any callback, as if it blocked for ever. */
    static final class HungTaskException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final EventQueue events;
    private final MachineClock clock;
    private final int parallelism;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private State state = State.RUNNING;

    private boolean isOutdated;
    private long deniedMillis;
    private long slowdownId;
    private boolean isSlow;
    private WorkTimes workTimes = WorkTimes.NONE;
    private long workMillis;
    private int workSpeedPercent = -1;

    public SimulatedProcess(EventQueue events, MachineClock clock) {
        this.events = events;
        this.clock = clock;
        this.parallelism = 1 + events.getRandom().nextInt(MAX_PARALLELISM);
    }

    public boolean isRunning() {
        return state == State.RUNNING;
    }

    /** Returns whether the process runs often enough for Raft's heartbeats. */
    public boolean isResponsive() {
        return isRunning() || (isSlow && !isCrashed());
    }

    /** Gives the process an earlier version of its service's code. */
    public void markOutdated() {
        isOutdated = true;
    }

    public boolean isOutdated() {
        return isOutdated;
    }

    public boolean isCrashed() {
        return state == State.CRASHED;
    }

    public void crash() {
        state = State.CRASHED;
        deferredTasks.clear();
    }

    public void pause() {
        if (state == State.RUNNING) {
            state = State.PAUSED;
        }
    }

    public void resume() {
        if (state == State.PAUSED) {
            state = State.RUNNING;
            deferredTasks.forEach(task -> executeAfter(0, task));
            deferredTasks.clear();
        }
    }

    /** Runs {@code task} on the owner thread now, or when the process resumes. */
    public void execute(Runnable task) {
        if (state == State.RUNNING) {
            task.run();
        } else if (state == State.PAUSED) {
            deferredTasks.add(task);
        }
    }

    public void executeAfter(long delayMicros, Runnable task) {
        events.schedule(delayMicros, () -> execute(task));
    }

    @Override
    public long getMonotonicMillis() {
        return clock.getMonotonicMillis();
    }

    /**
     * Lets the process run for only 3% of each period, and returns the action that ends that.
     *
     * @param isBusy whether the process's own work takes the rest, as in an overload, and not other processes
     */
    public Runnable slowDown(long periodMillis, boolean isBusy) {
        long id = ++slowdownId;
        isSlow = true;
        runSlowPeriod(id, periodMillis, isBusy);
        return () -> {
            isSlow = false;
            resume();
        };
    }

    private void runSlowPeriod(long id, long periodMillis, boolean isBusy) {
        if (isSlow && id == slowdownId && !isCrashed()) {
            long pauseMillis = periodMillis * (100 - SLOW_RUN_PERCENT) / 100;
            pause();
            events.schedule(pauseMillis * EventQueue.MICROS_PER_MILLI, () -> {
                deniedMillis += isBusy ? 0 : pauseMillis;
                resume();
            });
            events.schedule(periodMillis * EventQueue.MICROS_PER_MILLI, () -> runSlowPeriod(id, periodMillis, isBusy));
        }
    }

    /** Any pause but that of {@link #slowDown} counts as one long task. */
    @Override
    public long getCpuMillis() {
        return getMonotonicMillis() - deniedMillis;
    }

    @Override
    public long getWallMillis() {
        return clock.getWallMillis();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        executeAfter(clock.toSimulatedMicros(Math.max(0, delayMillis)), task);
    }

    /** The task and its callback are separate events, so the owner thread can change state between them. */
    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        executeAfter(drawTaskDelayMicros(), () -> {
            Runnable callback;
            try {
                T result = task.get();
                callback = () -> onSuccess.accept(result);
            } catch (HungTaskException _) {
                return;
            } catch (RuntimeException error) {
                events.log(() -> "background task failed: " + error);
                callback = () -> onFailure.accept(error);
            }
            executeAfter(drawTaskDelayMicros(), callback);
        });
    }

    /** From now on, the background threads count as always having work, and as getting {@code percent} of a core. */
    public void setWorkSpeed(int percent) {
        workTimes = getWorkTimes();
        workMillis = getMonotonicMillis();
        workSpeedPercent = percent;
    }

    @Override
    public WorkTimes getWorkTimes() {
        long elapsedMillis = workSpeedPercent < 0 ? 0 : getMonotonicMillis() - workMillis;
        return new WorkTimes(
                workTimes.elapsedMillis() + elapsedMillis,
                workTimes.cpuMillis() + elapsedMillis * workSpeedPercent / 100);
    }

    private long drawTaskDelayMicros() {
        return events.drawBoolean(SLOW_TASK_PROBABILITY) ? events.drawMicros(2, 200) : events.drawMicros(0.02, 2);
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    @Override
    public void runParallel(int count, IntConsumer task) {
        int first = count == 0 ? 0 : events.getRandom().nextInt(count);
        for (int offset = 0; offset < count; offset++) {
            task.accept((first + offset) % count);
        }
    }
}
