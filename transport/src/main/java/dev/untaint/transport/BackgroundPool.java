package dev.untaint.transport;

import dev.untaint.protocol.environment.Background;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs slow work on threads that start on demand and end when idle. Its callers bound the queue. While the machine is
 * short of CPU, parallel phases use fewer threads, down to an eighth of its cores. Thread-safe.
 */
public final class BackgroundPool implements Background, AutoCloseable {
    /**
     * With one thread for this many cores, live traffic keeps most of a saturated machine. The value 1 disables pacing,
     * which shortens a trace on such a machine, and lowers live throughput: see journal/repair-pacing.md.
     */
    private static final int CORES_PER_PACED_THREAD = Integer.getInteger("untaint.tracer.coresPerPacedThread", 8);

    /** A sample takes about 30 microseconds, which is too long for every phase. */
    private static final long SAMPLE_INTERVAL_NANOS = 10_000_000;

    private static final long OWNER_SAMPLE_INTERVAL_NANOS = 1_000_000_000;

    private final ThreadLocal<ThreadTimes> lastThreadTimes = ThreadLocal.withInitial(ThreadTimes::read);
    private final WorkMeter meter = new WorkMeter();
    private final Executor owner;
    private final ThreadLimit threadLimit;
    private final ForkJoinPool pool;

    /** Only the owner thread uses this and the next field. */
    private @Nullable ThreadTimes ownerTimes;

    private double shortage = 1;

    /**
     * Each worker claims the next index, so uneven tasks balance. Between two tasks, it ends or starts further workers,
     * so that a long phase follows the thread limit. A worker joins those that it has started.
     */
    private final class ParallelPhase {
        final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

        private final AtomicInteger nextIndex = new AtomicInteger();
        private final AtomicInteger workerCount = new AtomicInteger(1);
        private final int taskCount;
        private final IntConsumer task;

        ParallelPhase(int taskCount, IntConsumer task) {
            this.taskCount = taskCount;
            this.task = task;
        }

        void runWorker() {
            List<ForkJoinTask<?>> started = new ArrayList<>();
            boolean wasWorking = meter.setWorking(true);
            for (int index; !endIfSurplus() && (index = nextIndex.getAndIncrement()) < taskCount; ) {
                for (int unclaimed = taskCount - nextIndex.get(); unclaimed > 0 && addWorker(); unclaimed--) {
                    started.add(ForkJoinTask.adapt(this::runWorker).fork());
                }
                try {
                    task.accept(index);
                } catch (RuntimeException e) {
                    failure.compareAndSet(null, e);
                    nextIndex.set(taskCount);
                }
                sampleThreadTimes();
            }
            meter.setWorking(false);
            started.reversed().forEach(ForkJoinTask::join);
            meter.setWorking(wasWorking);
        }

        private boolean addWorker() {
            int count = workerCount.get();
            return count < Math.min(taskCount, threadLimit.getCount()) && workerCount.compareAndSet(count, count + 1);
        }

        private boolean endIfSurplus() {
            int count = workerCount.get();
            return count > threadLimit.getCount() && workerCount.compareAndSet(count, count - 1);
        }
    }

    /** Creates a pool whose callbacks run on {@code owner}. Tasks get this thread's context class loader. */
    public BackgroundPool(Executor owner, int parallelism) {
        this.owner = owner;
        int coreCount = Runtime.getRuntime().availableProcessors();
        this.threadLimit = new ThreadLimit(
                Math.clamp(coreCount / CORES_PER_PACED_THREAD, 1, parallelism),
                parallelism,
                new IdleCores()::measureCount);
        ClassLoader contextClassLoader = Thread.currentThread().getContextClassLoader();
        ForkJoinPool.ForkJoinWorkerThreadFactory threadFactory = workerPool -> {
            ForkJoinWorkerThread worker = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(workerPool);
            worker.setName("background-" + worker.threadId());
            worker.setContextClassLoader(contextClassLoader);
            return worker;
        };
        this.pool = new ForkJoinPool(parallelism, threadFactory, null, true);
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        pool.execute(() -> {
            boolean wasWorking = meter.setWorking(true);
            Runnable callback = runTask(task, onSuccess, onFailure);
            meter.setWorking(wasWorking);
            owner.execute(callback);
        });
    }

    @Override
    public WorkTimes getWorkTimes() {
        return meter.getTimes();
    }

    @Override
    public double measureCpuShortage() {
        ThreadTimes previous = ownerTimes;
        if (previous == null || System.nanoTime() - previous.sampleNanos() >= OWNER_SAMPLE_INTERVAL_NANOS) {
            ThreadTimes current = ThreadTimes.read();
            ownerTimes = current;
            if (previous != null) {
                double busyShare = (double) (current.runNanos() - previous.runNanos())
                        / (current.sampleNanos() - previous.sampleNanos());
                shortage = Math.max(
                        CpuShortage.convertHeadroom(1 - busyShare),
                        CpuShortage.getMeasuredInstance().measure());
            }
        }
        return shortage;
    }

    @Override
    public int getParallelism() {
        return pool.getParallelism();
    }

    @Override
    public void runParallel(int count, IntConsumer task) {
        var phase = new ParallelPhase(count, task);
        phase.runWorker();
        RuntimeException firstFailure = phase.failure.get();
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    /** Waits for the submitted tasks. Close it before its owner's event loop. */
    @Override
    public void close() {
        pool.close();
    }

    private void sampleThreadTimes() {
        ThreadTimes previous = lastThreadTimes.get();
        if (System.nanoTime() - previous.sampleNanos() >= SAMPLE_INTERVAL_NANOS) {
            ThreadTimes current = ThreadTimes.read();
            threadLimit.record(current.runNanos() - previous.runNanos(), current.waitNanos() - previous.waitNanos());
            lastThreadTimes.set(current);
        }
    }

    private static <T> Runnable runTask(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        try {
            T result = task.get();
            return () -> onSuccess.accept(result);
        } catch (RuntimeException e) {
            return () -> onFailure.accept(e);
        } catch (Error e) {
            return () -> onFailure.accept(new IllegalStateException("a background task failed", e));
        }
    }
}
