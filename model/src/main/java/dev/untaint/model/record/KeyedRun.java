package dev.untaint.model.record;

/**
 * Identifies a command with an idempotency key, in all its calls and descendants.
 *
 * @param firstRequestId differs from {@code requestId} if a cutover has aborted an earlier run with the same key
 */
public record KeyedRun(long firstRequestId, long requestId) {
    /** Returns the run of a request that has no other. */
    public static KeyedRun create(long requestId) {
        return new KeyedRun(requestId, requestId);
    }

    public boolean followsAbortedRun() {
        return firstRequestId != requestId;
    }
}
