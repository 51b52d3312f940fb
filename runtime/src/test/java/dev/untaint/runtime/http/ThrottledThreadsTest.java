package dev.untaint.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThrottledThreadsTest {
    @Test
    void laterVirtualThreadOvertakesABacklogOfComputations() throws Exception {
        int taskCount = 8 * IngressGuard.MAX_AUTHENTICATIONS;
        AtomicBoolean submitted = new AtomicBoolean();
        AtomicInteger startedCount = new AtomicInteger();
        CountDownLatch ended = new CountDownLatch(taskCount);
        CompletableFuture<Integer> earlierCount = new CompletableFuture<>();
        for (int index = 0; index < taskCount; index++) {
            ThrottledThreads.startThread(() -> {
                startedCount.incrementAndGet();
                long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2);
                while (!submitted.get() || (!earlierCount.isDone() && System.nanoTime() < endNanos)) {
                    Thread.onSpinWait();
                }
                ended.countDown();
            });
        }
        Thread.startVirtualThread(() -> earlierCount.complete(startedCount.get()));
        submitted.set(true);

        assertThat(earlierCount.get(60, TimeUnit.SECONDS)).isLessThan(taskCount / 2);
        assertThat(ended.await(60, TimeUnit.SECONDS)).isTrue();
    }
}
