package dev.untaint.protocol.environment;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Runs slow work off the owner thread. */
public interface Background {
    /** Sums over threads: how long they have had work, and how much of that they have run. */
    record WorkTimes(long elapsedMillis, long cpuMillis) {
        public static final WorkTimes NONE = new WorkTimes(0, 0);

        public WorkTimes subtract(WorkTimes earlier) {
            return new WorkTimes(elapsedMillis - earlier.elapsedMillis, cpuMillis - earlier.cpuMillis);
        }
    }

    /** Runs {@code task} on another thread, then one of the two callbacks on the owner thread. */
    <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure);

    /** Returns how many tasks can run at the same time. */
    int getParallelism();

    /** Runs {@code task} for each index below {@code count}, and waits for all. Only a submitted task may call. */
    void runParallel(int count, IntConsumer task);

    /** Returns from 0, if the owner thread and its machine have ample CPU, to 1. Only the owner thread may call. */
    default double measureCpuShortage() {
        return 1;
    }

    /** Returns the times of all tasks so far. They do not grow without a measurement. */
    default WorkTimes getWorkTimes() {
        return WorkTimes.NONE;
    }
}
