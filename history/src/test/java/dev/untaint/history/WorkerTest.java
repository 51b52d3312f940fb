package dev.untaint.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkerTest {
    @Test
    void continuesAfterAnInterruptThatIsNotFromClose() throws InterruptedException {
        CountDownLatch remainingRuns = new CountDownLatch(3);
        try (Worker worker = new Worker("interrupted", () -> {
            Thread.currentThread().interrupt();
            remainingRuns.countDown();
            return false;
        })) {
            worker.start();

            assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
