package dev.untaint.core.trace.collection;

import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * A set of request ids, split by their upper halves, each of which is 512 ms of creation time. A bucket then holds only
 * the lower halves, work in time order stays within the processor's cache, and no resize is large. Several threads may
 * read while none writes.
 *
 * <pre>
 * bucket, in ints: | count of used slots | 1 if it has the lower half 0 | slot ... |
 * </pre>
 */
public final class RequestSet {
    /** An estimate for ids that are dense in time, at the lowest load factor. */
    public static final int BYTES_PER_ID = 11;

    private static final int COUNT = 0;
    private static final int ZERO_SLOT = 1;
    private static final int FIRST_SLOT = 2;
    private static final int MIN_SLOT_COUNT = 4;

    private final PageAllocator allocator;
    private final Long2ObjectOpenHashMap<Page> buckets = new Long2ObjectOpenHashMap<>();
    private long heapBytes;

    public RequestSet() {
        this(PageAllocator.HEAP);
    }

    public RequestSet(PageAllocator allocator) {
        this.allocator = allocator;
    }

    public static RequestSet of(List<MemberBatch> batches, PageAllocator allocator) {
        RequestSet set = new RequestSet(allocator);
        for (MemberBatch batch : batches) {
            for (long requestId : batch.ids()) {
                set.add(requestId);
            }
        }
        return set;
    }

    /** Returns false if the set already has {@code requestId}. */
    public boolean add(long requestId) {
        Page bucket = buckets.get(getBucketKey(requestId));
        if (bucket == null) {
            bucket = addBucket(requestId, MIN_SLOT_COUNT);
        }
        int slot = findSlot(bucket, (int) requestId);
        if (bucket.getInt(slot) != 0) {
            return false;
        }
        bucket.setInt(slot, slot == ZERO_SLOT ? 1 : (int) requestId);
        int count = bucket.getInt(COUNT) + 1;
        bucket.setInt(COUNT, count);
        if (count > getSlotCount(bucket) / 4 * 3) {
            moveBucket(bucket, addBucket(requestId, 2 * getSlotCount(bucket)));
        }
        return true;
    }

    public boolean contains(long requestId) {
        Page bucket = buckets.get(getBucketKey(requestId));
        return bucket != null && bucket.getInt(findSlot(bucket, (int) requestId)) != 0;
    }

    /** Returns the slot at which a lookup of {@code requestId} starts. Its only use is to load a cache line. */
    public int touchSlot(long requestId) {
        Page bucket = buckets.get(getBucketKey(requestId));
        return bucket == null
                ? 0
                : bucket.getInt(FIRST_SLOT + (HashCommon.mix((int) requestId) & (getSlotCount(bucket) - 1)));
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns a number that is equal for the ids of one bucket, and consecutive in time. */
    public static long getBucketKey(long requestId) {
        return requestId >>> Integer.SIZE;
    }

    private Page addBucket(long requestId, int slotCount) {
        Page bucket = allocator.allocate((FIRST_SLOT + slotCount) * Integer.BYTES);
        buckets.put(getBucketKey(requestId), bucket);
        heapBytes += bucket.getHeapBytes();
        return bucket;
    }

    private void moveBucket(Page from, Page to) {
        heapBytes -= from.getHeapBytes();
        to.setInt(COUNT, from.getInt(COUNT));
        to.setInt(ZERO_SLOT, from.getInt(ZERO_SLOT));
        for (int slot = FIRST_SLOT + getSlotCount(from) - 1; slot >= FIRST_SLOT; slot--) {
            int value = from.getInt(slot);
            if (value != 0) {
                to.setInt(findSlot(to, value), value);
            }
        }
    }

    /** Returns the slot that has {@code value}, or the empty one that would take it. */
    private static int findSlot(Page bucket, int value) {
        if (value == 0) {
            return ZERO_SLOT;
        }
        int mask = getSlotCount(bucket) - 1;
        for (int index = HashCommon.mix(value); ; index++) {
            int stored = bucket.getInt(FIRST_SLOT + (index & mask));
            if (stored == 0 || stored == value) {
                return FIRST_SLOT + (index & mask);
            }
        }
    }

    private static int getSlotCount(Page bucket) {
        return bucket.getByteCount() / Integer.BYTES - FIRST_SLOT;
    }
}
