package dev.untaint.runtime.handler;

import java.util.concurrent.ThreadFactory;

/** Runs handlers on the JDK's carrier threads, which costs two thread hand-offs per step. */
final class DefaultScheduler implements HandlerScheduler {
    private final ThreadFactory threads =
            Thread.ofVirtual().inheritInheritableThreadLocals(false).factory();

    @Override
    public Thread createThread(Runnable task) {
        return threads.newThread(task);
    }

    @Override
    public Thread createEffectThread(Runnable task) {
        return createThread(task);
    }

    @Override
    public void dispatch(Runnable wakeUp) {
        wakeUp.run();
    }
}
