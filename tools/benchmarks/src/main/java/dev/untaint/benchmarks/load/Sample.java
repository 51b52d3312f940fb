package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.workload.RequestKind;
import java.util.concurrent.TimeUnit;

/**
 * The outcome of one user request.
 *
 * @param intendedNanos when the request was due, on the clock of {@link System#nanoTime}
 * @param latencyMicros from {@code intendedNanos} to the response or the failure
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 * @param requestId the server's id, or 0 if the response had none
 * @param epoch the response's repair epoch
 * @param callCount the number of synchronous calls, with the root
 * @param depth the depth of the call tree
 */
public record Sample(
        RequestKind kind,
        long intendedNanos,
        int latencyMicros,
        int status,
        long requestId,
        int epoch,
        int callCount,
        int depth) {
    /** The connection failed, the request timed out, or the generator's queue was full. */
    public static final int NO_RESPONSE = 0;

    public static final int OK = 200;

    public boolean isSuccessful() {
        return status == OK;
    }

    public long getCompletionNanos() {
        return intendedNanos + TimeUnit.MICROSECONDS.toNanos(latencyMicros);
    }
}
