package dev.untaint.runtime.handler;

import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Mounts a handler's virtual thread on the event loop, so a step costs no thread hand-off.
 *
 * <p>Only the wake-ups of {@link #dispatch} run on the loop. A handler that blocked on anything else, and any thread
 * that it started, continues in the common pool. If such a thread waited for the loop instead, and the loop waited
 * behind it for a lock (a logger's, say), neither would ever run.
 */
final class EventLoopScheduler implements HandlerScheduler {
    /** The virtual threads that an effect starts inherit this pool. Its daemon threads end when they are idle. */
    private final ForkJoinPool effectCarriers =
            new ForkJoinPool(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

    private final ThreadFactory effectThreads = createThreadFactory(effectCarriers);
    private final ThreadFactory threads = createThreadFactory(this::submit);

    /** Other threads may read a stale value, but never themselves. */
    private @Nullable Thread dispatchingThread;

    private @Nullable Runnable continuation;

    @Override
    public Thread createThread(Runnable task) {
        return threads.newThread(task);
    }

    @Override
    public Thread createEffectThread(Runnable task) {
        return effectThreads.newThread(task);
    }

    @Override
    public synchronized void addEffectCarriers(int carrierCount) {
        effectCarriers.setParallelism(effectCarriers.getParallelism() + carrierCount);
    }

    @Override
    public void dispatch(Runnable wakeUp) {
        dispatchingThread = Thread.currentThread();
        try {
            wakeUp.run();
        } finally {
            dispatchingThread = null;
        }
        Runnable next = continuation;
        if (next != null) {
            continuation = null;
            next.run();
        }
    }

    private void submit(Runnable runnable) {
        if (Thread.currentThread() == dispatchingThread) {
            continuation = runnable;
        } else {
            ForkJoinPool.commonPool().execute(runnable);
        }
    }

    /** JDK 25 has no public way to choose a virtual thread's scheduler. */
    private static ThreadFactory createThreadFactory(Executor scheduler) {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return ((Thread.Builder) constructor.newInstance(scheduler))
                    .inheritInheritableThreadLocals(false)
                    .factory();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "this JDK has no custom virtual thread scheduler; omit --add-opens for java.lang", e);
        }
    }
}
