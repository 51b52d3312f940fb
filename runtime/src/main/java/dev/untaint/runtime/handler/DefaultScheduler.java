package dev.untaint.runtime.handler;

import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/** Runs handlers on the JDK's carrier threads, which costs two thread hand-offs per step. */
final class DefaultScheduler implements HandlerScheduler {
    private static final VirtualThreadSchedulerMXBean JDK_SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private final ThreadFactory threads = new ApplicationThreadFactory(
            Thread.ofVirtual(), Thread.currentThread().getContextClassLoader());

    @Override
    public Thread createThread(Runnable task) {
        return threads.newThread(task);
    }

    @Override
    public Thread createEffectThread(Runnable task) {
        return createThread(task);
    }

    @Override
    public void addEffectCarriers(int carrierCount) {
        synchronized (JDK_SCHEDULER) {
            JDK_SCHEDULER.setParallelism(JDK_SCHEDULER.getParallelism() + carrierCount);
        }
    }

    @Override
    public void dispatch(Runnable wakeUp) {
        wakeUp.run();
    }
}
