package dev.untaint.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

    @Test
    void subtaskRunsWhileAnotherEffectKeepsOneCarrierPerProcessor() throws InterruptedException {
        assertSubtaskRuns(Runtime.getRuntime().availableProcessors() + 2, Duration.ofSeconds(20));
    }

    @Test
    @ExpectedFailure(message = "the subtask has run")
    void subtaskRunsWhileAnotherEffectKeepsAnyNumberOfCarriers() throws InterruptedException {
        assertSubtaskRuns(Runtime.getRuntime().availableProcessors() + 20, Duration.ofSeconds(1));
    }

    private static void assertSubtaskRuns(int blockedCount, Duration timeout) throws InterruptedException {
        var scheduler = new EventLoopScheduler(Runtime.getRuntime().availableProcessors());
        var permits = new Semaphore(0);
        var hasRun = new CountDownLatch(1);
        var started = new Semaphore(0);
        Runnable computation = () -> {
            started.release();
            while (!permits.tryAcquire()) {
                Thread.onSpinWait();
            }
        };
        scheduler.addEffectCarriers(2);
        try {
            assertRuns(scheduler.createEffectThread(() -> {
                for (int index = 0; index < blockedCount; index++) {
                    Thread.startVirtualThread(computation);
                }
            }));
            int busyCount = Math.min(blockedCount, Runtime.getRuntime().availableProcessors() + 3);
            assertThat(started.tryAcquire(busyCount, 20, TimeUnit.SECONDS)).isTrue();

            assertRuns(scheduler.createEffectThread(() -> Thread.startVirtualThread(hasRun::countDown)));

            assertThat(hasRun.await(timeout.toMillis(), TimeUnit.MILLISECONDS))
                    .as("the subtask has run")
                    .isTrue();
        } finally {
            permits.release(blockedCount);
        }
    }

    private static void assertRuns(Thread thread) throws InterruptedException {
        thread.start();
        assertThat(thread.join(Duration.ofSeconds(20)))
                .as("the thread has ended")
                .isTrue();
    }
}
