package dev.untaint.analysis.replay;

/**
 * The sizes that decide an engine's speed, on which no result depends, and its bound on new children.
 *
 * @param cacheBytes for decoded records, and again for the calls that are in use, and for queued revisions
 * @param roundWork of one partition between two exchanges of messages
 * @param sliceWork of all partitions in a slice of the {@link TimeWindow}
 * @param maxOutstandingItems with this many items at the executors, the window waits
 * @param maxNewChildren a pass that runs more fails the repair
 */
record EngineLimits(long cacheBytes, long roundWork, long sliceWork, long maxOutstandingItems, long maxNewChildren) {
    static EngineLimits create(long budgetBytes) {
        return new EngineLimits(
                Math.min(budgetBytes / 10, 128 << 20),
                16_384,
                32_768,
                Math.clamp(budgetBytes >> 16, 64, 4_096),
                1_000_000);
    }
}
