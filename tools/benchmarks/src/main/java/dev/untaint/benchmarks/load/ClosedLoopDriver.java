package dev.untaint.benchmarks.load;

import dev.untaint.api.ErrorCode;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps a fixed number of requests in flight. A request that was refused as overloaded ran nothing, so it is sent
 * again until it times out. Any other failure is final.
 */
final class ClosedLoopDriver extends Driver {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final int concurrency;
    private final BooleanSupplier isPaused;
    private boolean resumeScheduled;

    ClosedLoopDriver(
            Router router, Workload workload, Phase phase, Slice slice, int concurrency, BooleanSupplier isPaused) {
        super(router, workload, phase, slice);
        this.concurrency = concurrency;
        this.isPaused = isPaused;
    }

    @Override
    void issueRequests() {
        while (hasNextRequest() && getInFlightCount() < concurrency) {
            if (isPaused.getAsBoolean()) {
                scheduleResume();
                return;
            }
            sendAttempt(takeRequest(), System.nanoTime());
        }
    }

    private void sendAttempt(UserRequest request, long intendedNanos) {
        send(new Exchange(request, intendedNanos, sample -> {
            boolean isOverloaded = sample.status() == ErrorCode.OVERLOADED.httpStatus();
            long elapsedNanos = System.nanoTime() - intendedNanos;
            if (isOverloaded && elapsedNanos < Exchange.TIMEOUT_NANOS / 2) {
                // Exponential backoff: at a fixed delay, the retries of a few thousand clients saturate the gateway.
                long delayNanos = Math.clamp(elapsedNanos, RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
                schedule(() -> sendAttempt(request, intendedNanos), delayNanos);
            } else {
                record(sample);
                issueRequests();
            }
        }));
    }

    private void scheduleResume() {
        if (!resumeScheduled) {
            resumeScheduled = true;
            schedule(
                    () -> {
                        resumeScheduled = false;
                        issueRequests();
                    },
                    RETRY_DELAY_NANOS);
        }
    }
}
