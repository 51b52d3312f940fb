package dev.untaint.core.shard;

/**
 * The settings of a shard.
 *
 * @param trackingEnabled false records only writes, so nothing can be undone; it exists to measure the cost of tracking
 * @param cacheBytes the heap for cached fields; writes that the store lacks stay cached beyond it
 * @param timeoutMillis a call fails after waiting this long for any one thing: admission, the log, its own step, or a
 *     sign of life from a callee
 */
public record ShardOptions(Limits limits, boolean trackingEnabled, long cacheBytes, long timeoutMillis) {
    public static final ShardOptions DEFAULTS = new ShardOptions(Limits.DEFAULTS, true, 64 << 20, 10_000);
}
