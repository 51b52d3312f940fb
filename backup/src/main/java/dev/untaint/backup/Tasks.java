package dev.untaint.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks in parallel. */
final class Tasks {
    /** Each transfer has a chunk or a batch on the heap. */
    static final int MAX_TRANSFERS = 8;

    /** A task for one element. */
    interface Task<T, R> {
        R run(T element) throws IOException, InterruptedException;
    }

    private Tasks() {}

    /** Returns the results in the order of {@code elements}. No task is running when it returns or throws. */
    static <T, R> List<R> runAll(Collection<T> elements, int threadCount, Task<T, R> task)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            try {
                List<Future<R>> futures = elements.stream()
                        .map(element -> executor.submit(() -> task.run(element)))
                        .toList();
                List<R> results = new ArrayList<>();
                for (Future<R> future : futures) {
                    results.add(awaitResult(future));
                }
                return results;
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Throws the task's own exception. */
    static <R> R awaitResult(Future<R> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException error) {
            switch (error.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(error);
            }
        }
    }
}
