package dev.untaint.benchmarks.micro;

import dev.untaint.protocol.environment.Background;
import dev.untaint.transport.BackgroundPool;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Measures the CPU time of a pool's tasks, and their <b>span</b>: how long they would take if each thread had a core
 * and no task waited for the disk. Neither depends on the other pools that share the machine. Thread-safe.
 */
final class MeteredPool implements Background, AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final BackgroundPool pool;
    private final LongAdder serialNanos = new LongAdder();
    private final LongAdder parallelNanos = new LongAdder();
    private final LongAdder parallelSpanNanos = new LongAdder();

    MeteredPool(BackgroundPool pool) {
        this.pool = pool;
    }

    long getCpuNanos() {
        return serialNanos.sum() + parallelNanos.sum();
    }

    long getSpanNanos() {
        return serialNanos.sum() + parallelSpanNanos.sum();
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        pool.submit(
                () -> {
                    long startNanos = THREADS.getCurrentThreadCpuTime();
                    T result = task.get();
                    serialNanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
                    return result;
                },
                onSuccess,
                onFailure);
    }

    @Override
    public int getParallelism() {
        return pool.getParallelism();
    }

    /** Only a task of {@link #submit} may call it. */
    @Override
    public void runParallel(int count, IntConsumer task) {
        long[] taskNanos = new long[count];
        long startNanos = THREADS.getCurrentThreadCpuTime();
        pool.runParallel(count, index -> {
            long taskStartNanos = THREADS.getCurrentThreadCpuTime();
            task.accept(index);
            taskNanos[index] = THREADS.getCurrentThreadCpuTime() - taskStartNanos;
        });
        serialNanos.add(startNanos - THREADS.getCurrentThreadCpuTime());
        LongSummaryStatistics times = Arrays.stream(taskNanos).summaryStatistics();
        parallelNanos.add(times.getSum());
        parallelSpanNanos.add(Math.max(times.getMax(), times.getSum() / getParallelism()));
    }

    @Override
    public void close() {
        pool.close();
    }
}
