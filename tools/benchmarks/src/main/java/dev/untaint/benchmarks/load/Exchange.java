package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.UserRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A request that waits for its response. {@code listener} gets exactly one sample for it. */
record Exchange(UserRequest request, long intendedNanos, Consumer<Sample> listener) {
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    void complete(int status, long requestId, int epoch) {
        int latencyMicros = (int) TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - intendedNanos);
        listener.accept(new Sample(
                request.kind(),
                intendedNanos,
                latencyMicros,
                status,
                requestId,
                epoch,
                request.countCalls(),
                request.getDepth()));
    }

    void fail() {
        complete(Sample.NO_RESPONSE, 0, 0);
    }

    boolean hasTimedOut(long nowNanos) {
        return nowNanos - intendedNanos > TIMEOUT_NANOS;
    }
}
