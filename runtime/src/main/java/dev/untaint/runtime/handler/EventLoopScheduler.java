package dev.untaint.runtime.handler;

import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Mounts a handler's virtual thread on the event loop, so a step costs no thread hand-off.
 *
 * <p>Only the wake-ups of {@link #dispatch} run on the loop. A handler that blocked on anything else, and any thread
 * that it started, continues in a private pool. If such a thread waited for the loop instead, and the loop waited
 * behind it for a lock (a logger's, say), neither would ever run.
 */
final class EventLoopScheduler implements HandlerScheduler {
    /** Not the common pool, which the application's parallel streams can fill. */
    private final ForkJoinPool handlerCarriers =
            createPool(Math.max(2, Runtime.getRuntime().availableProcessors()));

    private final ForkJoinPool effectCarriers = createPool(1);

    /** For the virtual threads that effects start, which would otherwise take the carriers of other effects. */
    private final ForkJoinPool subtaskCarriers;

    private final int extraSubtaskCarriers;

    private final @Nullable ClassLoader contextClassLoader =
            Thread.currentThread().getContextClassLoader();
    private final ThreadFactory threads = createThreadFactory(this::submit);

    /** Other threads may read a stale value, but never themselves. */
    private @Nullable Thread dispatchingThread;

    private @Nullable Runnable continuation;

    EventLoopScheduler() {
        this(0);
    }

    /** Subtasks get {@code extraSubtaskCarriers} beyond one carrier per running effect. */
    EventLoopScheduler(int extraSubtaskCarriers) {
        this.extraSubtaskCarriers = extraSubtaskCarriers;
        subtaskCarriers = createPool(1 + extraSubtaskCarriers);
    }

    @Override
    public Thread createThread(Runnable task) {
        return threads.newThread(task);
    }

    @Override
    public Thread createEffectThread(Runnable task) {
        // A virtual thread always submits the same object. The effect's own is first, and its subtasks inherit this
        // scheduler.
        var ownContinuation = new AtomicReference<@Nullable Runnable>();
        Executor scheduler = runnable -> {
            ownContinuation.compareAndSet(null, runnable);
            (runnable.equals(ownContinuation.get()) ? effectCarriers : subtaskCarriers).execute(runnable);
        };
        return createThreadFactory(scheduler).newThread(task);
    }

    @Override
    public synchronized void addEffectCarriers(int carrierCount) {
        effectCarriers.setParallelism(effectCarriers.getParallelism() + carrierCount);
        subtaskCarriers.setParallelism(effectCarriers.getParallelism() + extraSubtaskCarriers);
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
            handlerCarriers.execute(runnable);
        }
    }

    /** Its daemon threads end when they are idle. */
    private static ForkJoinPool createPool(int parallelism) {
        return new ForkJoinPool(parallelism, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
    }

    /** JDK 25 has no public way to choose a virtual thread's scheduler. */
    private ThreadFactory createThreadFactory(Executor scheduler) {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return new ApplicationThreadFactory(
                    (Thread.Builder) constructor.newInstance(scheduler), contextClassLoader);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "this JDK has no custom virtual thread scheduler; omit --add-opens for java.lang", e);
        }
    }
}
