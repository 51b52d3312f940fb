package dev.untaint.runtime.handler;

import java.util.concurrent.Semaphore;

/**
 * The virtual thread of one call of an application's client. It adds a carrier while it runs, since a system call or a
 * computation keeps one, and would otherwise delay other clients and handlers.
 */
final class ClientThread {
    /** Carriers start only on demand, but clients that ignore their interrupt could take any number. */
    private static final int MAX_CARRIERS = 4_096;

    private static final HandlerScheduler SCHEDULER =
            HandlerScheduler.create(Runtime.getRuntime().availableProcessors());
    private static final Semaphore FREE_CARRIERS = new Semaphore(MAX_CARRIERS);

    private final Thread thread;

    /** It is written before the thread starts. */
    private int carrierCount;

    /** {@code task} gets the current thread's context class loader. */
    ClientThread(Runnable task) {
        thread = SCHEDULER.createEffectThread(() -> {
            try {
                task.run();
            } finally {
                SCHEDULER.addEffectCarriers(-carrierCount);
                FREE_CARRIERS.release(carrierCount);
            }
        });
        thread.setContextClassLoader(Thread.currentThread().getContextClassLoader());
    }

    void start() {
        carrierCount = FREE_CARRIERS.tryAcquire() ? 1 : 0;
        SCHEDULER.addEffectCarriers(carrierCount);
        thread.start();
    }

    void interrupt() {
        thread.interrupt();
    }
}
