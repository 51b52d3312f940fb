package dev.untaint.shard;

/** Bounds the clients' requests in progress and their inputs, for stalls in which nothing completes. */
public final class RequestBudget {
    private static final int MAX_REQUESTS = 10_000;
    private static final long MAX_INPUT_BYTES = 64 << 20;
    /** Inputs up to this size have a higher limit, so that a few large requests cannot exclude all others. */
    private static final int SMALL_INPUT_BYTES = 64 << 10;

    private int requestCount;
    private long totalInputBytes;

    public boolean hasCapacity(int inputBytes) {
        return requestCount < MAX_REQUESTS
                && totalInputBytes < MAX_INPUT_BYTES + (inputBytes <= SMALL_INPUT_BYTES ? MAX_INPUT_BYTES / 4 : 0);
    }

    /** {@code change} is 1 for a request that starts, and -1 for one that ends. */
    public void countRequest(int change, int inputBytes) {
        requestCount += change;
        totalInputBytes += (long) change * inputBytes;
    }
}
