package dev.untaint.shard.stream;

import dev.untaint.model.step.Limits;

/**
 * The settings of a shard.
 *
 * @param trackingEnabled false records only writes, so nothing can be undone; it exists to measure the cost of tracking
 * @param cacheBytes the heap for cached fields; writes that the store lacks stay cached beyond it
 * @param timeoutMillis a call fails after waiting this long for any one thing: admission, the log, its own step, or a
 *     sign of life from a callee
 * @param feedMemoryBytes the heap for what a repair stages; a larger feed goes to disk
 * @param maxBacklogBytes command steps wait while the backlog for the log or for the store is this large
 */
public record ShardOptions(
        Limits limits,
        boolean trackingEnabled,
        long cacheBytes,
        long timeoutMillis,
        long feedMemoryBytes,
        long maxBacklogBytes) {
    private static final long MIN_BACKLOG_BYTES = 16 << 20;
    private static final long MAX_BACKLOG_BYTES = 48 << 20;
    private static final long DEFAULT_FEED_MEMORY_BYTES = 256 << 20;

    public static final ShardOptions DEFAULTS = new ShardOptions(Limits.DEFAULTS, true, 64 << 20, 10_000);

    /** Creates options with the default {@code feedMemoryBytes}. */
    public ShardOptions(Limits limits, boolean trackingEnabled, long cacheBytes, long timeoutMillis) {
        this(limits, trackingEnabled, cacheBytes, timeoutMillis, DEFAULT_FEED_MEMORY_BYTES);
    }

    /** Creates options with the default {@code maxBacklogBytes}. */
    public ShardOptions(
            Limits limits, boolean trackingEnabled, long cacheBytes, long timeoutMillis, long feedMemoryBytes) {
        this(limits, trackingEnabled, cacheBytes, timeoutMillis, feedMemoryBytes, MAX_BACKLOG_BYTES);
    }

    /** A record in the log's backlog is in the heap up to three times: in its batch, its append and its call. */
    public ShardOptions withBacklogForHeap(long heapBytes) {
        long backlogBytes = Math.clamp(heapBytes / 16, MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES);
        return new ShardOptions(limits, trackingEnabled, cacheBytes, timeoutMillis, feedMemoryBytes, backlogBytes);
    }

    /** Returns the backlog for the log or for the store from which the ingress refuses commands. */
    public long getSaturatedBacklogBytes() {
        return maxBacklogBytes / 3 * 2;
    }

    /** Returns the heap for each of: pending sends, pending effects and markers. The rest stays in the store. */
    public long getQueueBytes() {
        return cacheBytes / 4;
    }

    public ShardOptions withFeedMemoryBytes(long bytes) {
        return new ShardOptions(limits, trackingEnabled, cacheBytes, timeoutMillis, bytes, maxBacklogBytes);
    }
}
