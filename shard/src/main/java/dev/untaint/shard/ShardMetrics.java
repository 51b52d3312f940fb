package dev.untaint.shard;

import dev.untaint.shard.stream.Counter;
import java.util.Map;

/**
 * A snapshot of a shard's counters and gauges.
 *
 * @param blockedSends child requests whose receiver lacks their handler, a callee or capacity
 * @param waitingCalls resumable calls whose callee is down, or lacks their handler
 * @param logBacklogBytes records that are not yet durable
 */
public record ShardMetrics(
        Map<Counter, Long> counters,
        boolean serving,
        int epoch,
        int activeCalls,
        long pendingSends,
        long blockedSends,
        long waitingCalls,
        long interruptedChildren,
        long pendingEffects,
        long heldEffects,
        long outboxMemoryBytes,
        long logBacklogBytes,
        long cacheBytes) {}
