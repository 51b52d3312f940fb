package dev.untaint.runtime.handler;

import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/** Runs handlers on the JDK's carrier threads, which costs two thread hand-offs per step. */
final class DefaultScheduler implements HandlerScheduler {
    private static final VirtualThreadSchedulerMXBean JDK_SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private final ThreadFactory threads =
            Thread.ofVirtual().inheritInheritableThreadLocals(false).factory();

    @Override
    public Thread createThread(Runnable task) {
        return threads.newThread(task);
    }

    /** A virtual thread is not preempted, so the JDK's scheduler may use one more carrier while the effect runs. */
    @Override
    public Thread startEffectThread(Runnable task) {
        addParallelism(1);
        Thread thread = createThread(() -> {
            try {
                task.run();
            } finally {
                addParallelism(-1);
            }
        });
        thread.start();
        return thread;
    }

    private static synchronized void addParallelism(int carrierCount) {
        JDK_SCHEDULER.setParallelism(JDK_SCHEDULER.getParallelism() + carrierCount);
    }

    @Override
    public void dispatch(Runnable wakeUp) {
        wakeUp.run();
    }
}
