package dev.untaint.analysis.replay;

import dev.untaint.protocol.environment.LogNodeContext;

/**
 * The sizes that decide an engine's speed, on which no result depends, and its bound on new children.
 *
 * @param cacheBytes for decoded records, and again for the calls that are in use, and for queued revisions
 * @param roundWork of one partition between two exchanges of messages
 * @param sliceWork of all partitions in a slice of the {@link TimeWindow}
 * @param maxOutstandingItems with this many items at the executors, the window waits
 * @param maxTailRecords the records of live traffic that are read between two exchanges of messages
 * @param maxNewChildren a pass that runs more fails the repair
 */
record EngineLimits(
        long cacheBytes,
        long roundWork,
        long sliceWork,
        long maxOutstandingItems,
        int maxTailRecords,
        long maxNewChildren) {
    static EngineLimits create(long budgetBytes) {
        return create(budgetBytes, LogNodeContext.DEFAULT_MAX_TAIL_RECORDS);
    }

    static EngineLimits create(long budgetBytes, int maxTailRecords) {
        return new EngineLimits(
                Math.min(budgetBytes / 10, 128 << 20),
                16_384,
                32_768,
                Math.clamp(budgetBytes >> 16, 64, 4_096),
                maxTailRecords,
                1_000_000);
    }
}
