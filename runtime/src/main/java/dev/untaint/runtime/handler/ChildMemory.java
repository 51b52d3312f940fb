package dev.untaint.runtime.handler;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides whether a call of a child request may hold more memory. Only the bytes of other calls count against it, so a
 * call of any permitted size can run, and at most one exceeds a share. Thread-safe.
 */
final class ChildMemory {
    /** The calls at one depth and below always get this fraction of the budget. */
    private static final int DEPTH_RESERVE_DIVISOR = 16;

    /** {@code depth} is 0 for the root call of a request. */
    record Category(String handler, int depth) {}

    private final long budgetBytes;
    private final Map<String, Long> bytesByHandler = new HashMap<>();
    private final TreeMap<Integer, Long> bytesByDepth = new TreeMap<>();

    ChildMemory(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    synchronized void addBytes(Category category, long change) {
        bytesByHandler.merge(category.handler, change, Long::sum);
        bytesByDepth.merge(category.depth, change, Long::sum);
    }

    /**
     * One handler may take half of the budget. Callers hold their memory until their callees have run, so a callee must
     * never wait for calls of a lesser depth: that could be a deadlock.
     */
    synchronized boolean admitsGrowth(Category category, long ownBytes) {
        return (sumBytes(0) - ownBytes < budgetBytes
                        && bytesByHandler.getOrDefault(category.handler, 0L) - ownBytes < budgetBytes / 2)
                || sumBytes(category.depth) - ownBytes < budgetBytes / DEPTH_RESERVE_DIVISOR;
    }

    private long sumBytes(int minDepth) {
        return bytesByDepth.tailMap(minDepth).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
