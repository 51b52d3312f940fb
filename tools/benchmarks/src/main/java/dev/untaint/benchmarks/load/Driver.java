package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Issues one slice of a phase and logs the outcomes. Owned by its router's event loop, except where stated. */
abstract sealed class Driver permits OpenLoopDriver, ClosedLoopDriver {
    private final Router router;
    private final LongFunction<UserRequest> source;
    private final int indexStride;
    private final SampleLog samples = new SampleLog();
    private final AtomicLong completedCount = new AtomicLong();
    private final CompletableFuture<SampleLog> result = new CompletableFuture<>();
    private long nextIndex;
    private long endIndex;
    private int inFlightCount;

    Driver(Router router, Workload workload, Phase phase, Slice slice) {
        this.router = router;
        this.source = workload.createSource(phase);
        this.indexStride = slice.count();
        this.nextIndex = slice.index();
        this.endIndex = workload.countRequests(phase);
    }

    /** Issues the requests that are due, and arranges to be called again. */
    abstract void issueRequests();

    /** Thread-safe. */
    final void start() {
        schedule(this::issueRequests, 0);
    }

    /** Issues no further requests. Thread-safe. */
    final void stop() {
        schedule(() -> endIndex = 0, 0);
    }

    /** Completes after the last response. Thread-safe. */
    final CompletableFuture<SampleLog> getResult() {
        return result;
    }

    /** Thread-safe. */
    final long getCompletedCount() {
        return completedCount.get();
    }

    final boolean hasNextRequest() {
        return nextIndex < endIndex;
    }

    final int getInFlightCount() {
        return inFlightCount;
    }

    /** Returns the next request, which is in flight until {@link #record} gets its sample. */
    final UserRequest takeRequest() {
        UserRequest request = source.apply(nextIndex);
        nextIndex += indexStride;
        inFlightCount++;
        return request;
    }

    final void send(Exchange exchange) {
        router.send(exchange);
    }

    final void record(Sample sample) {
        samples.add(sample);
        completedCount.setRelease(completedCount.getPlain() + 1);
        inFlightCount--;
        completeIfFinished();
    }

    /** Runs {@code task} on the event loop. If it throws, the result fails. Thread-safe. */
    final void schedule(Runnable task, long delayNanos) {
        Runnable guarded = () -> {
            try {
                task.run();
                completeIfFinished();
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        };
        var _ = router.getEventLoop().schedule(guarded, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void completeIfFinished() {
        if (inFlightCount == 0 && !hasNextRequest()) {
            result.complete(samples);
        }
    }
}
