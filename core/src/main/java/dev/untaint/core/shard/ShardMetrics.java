package dev.untaint.core.shard;

import java.util.Map;

/**
 * A snapshot of a shard's counters and gauges.
 *
 * @param logBacklogBytes records that are not yet durable
 */
public record ShardMetrics(
        Map<Counter, Long> counters,
        boolean serving,
        int epoch,
        int activeCalls,
        long pendingSends,
        long pendingEffects,
        long logBacklogBytes,
        long cacheBytes) {}
