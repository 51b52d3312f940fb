package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.profile.BenchmarkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs parts of a verification on platform threads, which share the cores fairly. Closing interrupts them. */
final class Tasks implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("verify-", 0).daemon().factory());

    @FunctionalInterface
    interface Mapper<T, R> {
        R apply(T input) throws IOException, InterruptedException;
    }

    <R> Future<R> start(Callable<R> task) {
        return executor.submit(task);
    }

    /** Starts one thread per input. */
    <T, R> List<Future<R>> startAll(List<T> inputs, Mapper<T, R> mapper) {
        return inputs.stream().map(input -> start(() -> mapper.apply(input))).toList();
    }

    static <R> R getResult(Future<R> task) throws InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof BenchmarkException cause
                    ? cause
                    : new BenchmarkException("verification failed to run: " + e.getCause(), e);
        }
    }

    static <R> List<R> getResults(List<Future<R>> tasks) throws InterruptedException {
        var results = new ArrayList<R>();
        for (Future<R> task : tasks) {
            results.add(getResult(task));
        }
        return results;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
