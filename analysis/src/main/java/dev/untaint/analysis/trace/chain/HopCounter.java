package dev.untaint.analysis.trace.chain;

import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Measures the longest chain of causes among the members of small batches, in received batches. Not thread-safe. */
final class HopCounter {
    /** A larger batch pays for its message. */
    private static final int MAX_BATCH_SIZE = 64;

    private static final int MAX_MEMBER_COUNT = 4_096;

    /** Nearly every closure has a chain of this length. */
    private static final int IGNORED_HOP_COUNT = 1;

    private final Long2IntOpenHashMap hopCountsByMember = new Long2IntOpenHashMap(0);
    private int maxHopCount = IGNORED_HOP_COUNT;

    /** Returns the number of hops by which the longest chain has grown. */
    int addBatch(MemberBatch batch, boolean isReceived) {
        if (batch.size() > MAX_BATCH_SIZE) {
            return 0;
        }
        if (hopCountsByMember.size() > MAX_MEMBER_COUNT) {
            clear();
        }
        int previousMax = maxHopCount;
        for (int index = 0; index < batch.size(); index++) {
            int hopCount = hopCountsByMember.get(batch.getCause(index)) + (isReceived ? 1 : 0);
            hopCountsByMember.putIfAbsent(batch.getId(index), hopCount);
            maxHopCount = Math.max(maxHopCount, hopCount);
        }
        return maxHopCount - previousMax;
    }

    void clear() {
        hopCountsByMember.clear();
        maxHopCount = IGNORED_HOP_COUNT;
    }
}
