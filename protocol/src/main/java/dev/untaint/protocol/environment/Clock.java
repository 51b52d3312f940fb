package dev.untaint.protocol.environment;

/** The clocks and timers of one process. */
public interface Clock {
    /** Never decreases, and keeps running while the process is paused. Its rate may be off by 5%. */
    long getMonotonicMillis();

    /** Milliseconds since 1970. It may be wrong by any amount, and may jump. */
    long getWallMillis();

    /** Returns the CPU time of all threads of the process. Without a measurement, one core counts as always busy. */
    default long getCpuMillis() {
        return getMonotonicMillis();
    }

    /** Keeps another thread computing for {@code durationMillis}, which shows in {@link #getCpuMillis}. */
    default void consumeCpu(long durationMillis) {}

    /** Runs {@code task} on the owner thread. With a delay of 0, it runs after the events that are already queued. */
    void schedule(long delayMillis, Runnable task);
}
