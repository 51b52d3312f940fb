package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackgroundPoolTest {
    @Test
    void runsEveryIndexOnce() {
        AtomicIntegerArray runCounts = new AtomicIntegerArray(1_000);

        assertThat(runParallel(runCounts.length(), runCounts::incrementAndGet)).isEqualTo("succeeded");
        assertThat(IntStream.range(0, runCounts.length()).map(runCounts::get)).containsOnly(1);
    }

    @Test
    void passesTheOriginalExceptionToTheFailureCallback() {
        RuntimeException failure = new IllegalStateException("planted");

        assertThat(runParallel(10, index -> {
                    throw failure;
                }))
                .isSameAs(failure);
    }

    @Test
    void tasksHaveTheContextClassLoaderOfThePoolsCreator() throws InterruptedException {
        ClassLoader applicationLoader = new ClassLoader() {};
        Set<ClassLoader> taskLoaders = ConcurrentHashMap.newKeySet();
        Thread creator = Thread.ofPlatform()
                .unstarted(() -> runParallel(
                        10, _ -> taskLoaders.add(Thread.currentThread().getContextClassLoader())));
        creator.setContextClassLoader(applicationLoader);
        creator.start();
        creator.join();

        assertThat(taskLoaders).containsExactly(applicationLoader);
    }

    private static Object runParallel(int count, IntConsumer task) {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        try (BackgroundPool pool = new BackgroundPool(Runnable::run, 3)) {
            Supplier<String> job = () -> {
                pool.runParallel(count, task);
                return "succeeded";
            };
            pool.submit(job, outcome::complete, outcome::complete);
        }
        return outcome.join();
    }
}
