package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The application's own parallel work takes no carrier from a handler or an effect. */
@Timeout(60)
class EventLoopSchedulerTest {
    private final EventLoopScheduler scheduler = new EventLoopScheduler();

    @Test
    void threadOfAHandlerRunsWhileTheCommonPoolIsFull() throws InterruptedException {
        int workerCount = ForkJoinPool.getCommonPoolParallelism();
        var started = new CountDownLatch(workerCount);
        var permits = new Semaphore(0);
        try {
            for (int index = 0; index < workerCount; index++) {
                ForkJoinPool.commonPool().execute(() -> {
                    started.countDown();
                    permits.acquireUninterruptibly();
                });
            }
            started.await();

            assertRuns(scheduler.createThread(() -> {}));
        } finally {
            permits.release(workerCount);
        }
    }

    @Test
    void effectRunsWhileTheVirtualThreadsOfAnotherCompute() throws InterruptedException {
        var isComputing = new AtomicBoolean(true);
        Runnable computation = () -> {
            while (isComputing.get()) {
                Thread.onSpinWait();
            }
        };
        var started = new CountDownLatch(1);
        scheduler.addEffectCarriers(2);
        try {
            assertRuns(scheduler.createEffectThread(() -> {
                for (int index = 0; index < Runtime.getRuntime().availableProcessors() + 3; index++) {
                    Thread.startVirtualThread(() -> {
                        started.countDown();
                        computation.run();
                    });
                }
            }));
            started.await();

            for (int index = 0; index < 10; index++) {
                assertRuns(scheduler.createEffectThread(() -> LockSupport.parkNanos(1_000_000)));
            }
        } finally {
            isComputing.set(false);
        }
    }

    private static void assertRuns(Thread thread) throws InterruptedException {
        thread.start();
        assertThat(thread.join(Duration.ofSeconds(20)))
                .as("the thread has ended")
                .isTrue();
    }
}
