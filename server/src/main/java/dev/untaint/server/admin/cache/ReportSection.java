package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.RowFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One part of a report, which a thread of its own computes at the first request, once. A failure is reported to one
 * caller, and the next request tries again. The section owns the files and the memory of the computation. Thread-safe.
 */
final class ReportSection<T> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReportSection.class);

    /** Computes the result, and creates its files through {@code files}. */
    interface Builder<T> {
        T build(Callable<RowFile> files, ReportMemory memory) throws Exception;
    }

    /** The files and the memory of one computation. Guarded by the section's lock. */
    private static final class Resources {
        private final List<RowFile> files = new ArrayList<>();
        private final ReportMemory memory;
        /** One for the section until it discards the computation, and one for each open lease. */
        private int referenceCount = 1;

        Resources(MemoryBudget budget) {
            memory = new ReportMemory(budget);
        }
    }

    private final Path directory;
    private final MemoryBudget budget;
    private final Builder<T> builder;
    private Resources resources;
    private @Nullable FutureTask<T> task;
    private @Nullable T servedResult;
    private boolean closed;

    ReportSection(Path directory, MemoryBudget budget, Builder<T> builder) {
        this.directory = directory;
        this.budget = budget;
        this.builder = builder;
        resources = new Resources(budget);
    }

    synchronized boolean hasStarted() {
        return task != null;
    }

    synchronized boolean isRunning() {
        return task != null && !task.isDone();
    }

    /** Starts the computation if necessary, and returns its result, or throws 202 after {@code timeout}. */
    T getResult(Duration timeout) throws InterruptedException {
        FutureTask<T> started = getOrStartTask();
        try {
            return markServed(started, started.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException | CancellationException _) {
            throw ApiException.createNotReady();
        } catch (ExecutionException failure) {
            discardFailed(started);
            if (failure.getCause() instanceof ApiException error) {
                throw error;
            }
            if (failure.getCause() instanceof ReportException error) {
                throw error;
            }
            if (failure.getCause() instanceof MemoryBudgetException error) {
                throw error;
            }
            LOG.warn("a section of a report failed", failure.getCause());
            throw ApiException.createUnavailable("the report failed: " + failure.getCause());
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (task != null) {
            task.cancel(true);
        }
        releaseResources();
    }

    /** Returns null until a caller has got the result. Discarding only such a result cannot starve the callers. */
    synchronized @Nullable T findServedResult() {
        return servedResult;
    }

    /** Makes the next request compute the section again, unless {@code result} has been replaced already. */
    @SuppressWarnings("ReferenceEquality")
    synchronized void discardResult(T result) {
        if (result == servedResult) {
            servedResult = null;
            task = null;
            releaseResources();
        }
    }

    /** Returns a lease of {@code result}, or null if it has been discarded. */
    @SuppressWarnings("ReferenceEquality")
    synchronized @Nullable ResultLease<T> leaseResult(T result) {
        if (closed || result != servedResult) {
            return null;
        }
        Resources leased = resources;
        leased.referenceCount++;
        return new ResultLease<>(result, () -> removeReference(leased));
    }

    private synchronized T markServed(FutureTask<T> finished, T result) {
        servedResult = finished.equals(task) ? result : servedResult;
        return result;
    }

    /** Starts the computation unless it has started, or throws 202 if the section is closed. */
    void start() {
        var _ = getOrStartTask();
    }

    private synchronized FutureTask<T> getOrStartTask() {
        if (closed) {
            throw ApiException.createNotReady();
        }
        if (task == null) {
            ReportMemory taskMemory = resources.memory;
            task = new FutureTask<>(() -> builder.build(this::createFile, taskMemory));
            Thread.ofPlatform().name("admin-report").daemon().start(task);
        }
        return task;
    }

    private synchronized RowFile createFile() throws IOException {
        if (closed) {
            throw new CancellationException();
        }
        resources.files.add(new RowFile(directory));
        return resources.files.getLast();
    }

    private synchronized void discardFailed(FutureTask<T> failed) {
        if (failed.equals(task)) {
            task = null;
            releaseResources();
        }
    }

    private void releaseResources() {
        removeReference(resources);
        resources = new Resources(budget);
    }

    private synchronized void removeReference(Resources released) {
        released.referenceCount--;
        if (released.referenceCount > 0) {
            return;
        }
        for (RowFile file : released.files) {
            try {
                file.close();
            } catch (IOException error) {
                LOG.warn("a file of a report did not close", error);
            }
        }
        released.memory.close();
    }
}
