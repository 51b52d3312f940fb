package dev.untaint.core.record;

/**
 * Identifies a command with an idempotency key, in all its calls and descendants.
 *
 * @param firstRequestId differs from {@code requestId} if a cutover has aborted an earlier run with the same key
 * @param rootRunId the {@code requestId} of the outermost run that contains this one. It differs from {@code requestId}
 *     only for a redelivered child. All runs with a lower id are removed; the others may have surviving requests.
 */
public record KeyedRun(long firstRequestId, long requestId, long rootRunId) {
    /** Creates a run that no other run contains. */
    public KeyedRun(long firstRequestId, long requestId) {
        this(firstRequestId, requestId, requestId);
    }

    public boolean followsAbortedRun() {
        return firstRequestId != requestId;
    }
}
