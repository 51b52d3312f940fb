package dev.untaint.runtime.handler;

/**
 * Decides where the virtual threads of handlers and effects run. Only {@link #dispatch} needs the event loop. They get
 * the context class loader of the thread that has created the scheduler.
 */
public sealed interface HandlerScheduler permits EventLoopScheduler, DefaultScheduler {
    /**
     * Returns a scheduler that runs steps on the event loop itself if the JVM was started with {@code --add-opens
     * java.base/java.lang=ALL-UNNAMED}, and otherwise the JDK's. See journal/handler-scheduling.md for the difference.
     */
    static HandlerScheduler create() {
        return create(0);
    }

    /** The threads that effects start get {@code extraSubtaskCarriers} beyond one carrier per effect. */
    static HandlerScheduler create(int extraSubtaskCarriers) {
        boolean opened = Thread.class.getModule().isOpen("java.lang", HandlerScheduler.class.getModule());
        return opened ? new EventLoopScheduler(extraSubtaskCarriers) : new DefaultScheduler();
    }

    /** Returns an unstarted virtual thread. */
    Thread createThread(Runnable task);

    /** Returns an unstarted virtual thread for an effect. An interrupt ends its I/O on a socket. */
    Thread createEffectThread(Runnable task);

    /** Changes the parallelism of effects. A virtual thread is not preempted, so one that computes needs a carrier. */
    void addEffectCarriers(int carrierCount);

    /** Runs {@code wakeUp}, which starts or unparks a handler's thread. That may run before this returns. */
    void dispatch(Runnable wakeUp);
}
