package dev.untaint.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkerTest {
    @Test
    void continuesAfterAnInterruptThatIsNotFromClose() throws InterruptedException {
        CountDownLatch remainingRuns = new CountDownLatch(3);
        try (Worker worker = new Worker(
                "interrupted",
                () -> {
                    Thread.currentThread().interrupt();
                    remainingRuns.countDown();
                    return false;
                },
                _ -> {})) {
            worker.start();

            assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void reportsAnErrorAndContinues() throws InterruptedException {
        CountDownLatch remainingReports = new CountDownLatch(2);
        Worker.Task task = () -> {
            throw new InternalError("a fault occurred in an unsafe memory access operation");
        };
        try (Worker worker = new Worker("failing", task, _ -> remainingReports.countDown())) {
            worker.start();
            assertThat(remainingReports.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void reportsAnExceptionOnlyOnceItPersists() {
        AtomicInteger runCount = new AtomicInteger();
        CompletableFuture<Integer> reportedRun = new CompletableFuture<>();
        Worker.Task task = () -> {
            throw new IOException("failure " + runCount.incrementAndGet());
        };
        try (Worker worker = new Worker("failing", task, _ -> reportedRun.complete(runCount.get()))) {
            worker.start();
            await().pollInterval(Duration.ofMillis(1))
                    .atMost(Duration.ofSeconds(30))
                    .until(() -> {
                        worker.wakeUp();
                        return reportedRun.isDone();
                    });
        }
        assertThat(reportedRun).isCompletedWithValue(40);
    }
}
