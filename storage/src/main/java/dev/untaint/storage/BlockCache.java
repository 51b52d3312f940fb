package dev.untaint.storage;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** A thread's verified copies of the blocks that it has read last, direct-mapped. */
final class BlockCache {
    /** Holds the index blocks of one batch of lookups from their prefetch to their use. */
    private static final int CAPACITY_BYTES = 64 << 10;

    private static final AtomicLong NEXT_BLOCK_ID = new AtomicLong(1);
    private static final Map<BlockLayout, ThreadLocal<BlockCache>> CACHES = Map.of(
            BlockLayout.VERSION_1, ThreadLocal.withInitial(() -> new BlockCache(BlockLayout.VERSION_1)),
            BlockLayout.CURRENT, ThreadLocal.withInitial(() -> new BlockCache(BlockLayout.CURRENT)));

    /** By slot: the id of its block, or 0. */
    final long[] blockIds;

    final byte[] bytes = new byte[CAPACITY_BYTES];

    /** The result of this thread's last direct read. */
    RangeCache.Range window = RangeCache.Range.EMPTY;

    int accessCount;

    private BlockCache(BlockLayout layout) {
        blockIds = new long[CAPACITY_BYTES / layout.getBlockBytes()];
    }

    static ThreadLocal<BlockCache> getCaches(BlockLayout layout) {
        return Objects.requireNonNull(CACHES.get(layout));
    }

    /** Returns the first of {@code blockCount} consecutive ids that no other file has. */
    static long reserveBlockIds(long blockCount) {
        return NEXT_BLOCK_ID.getAndAdd(blockCount);
    }

    int getSlot(long blockId) {
        return (int) blockId & (blockIds.length - 1);
    }
}
