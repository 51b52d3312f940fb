package dev.untaint.core.trace.collection;

import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * A set of request ids, split by their upper halves, each of which is 512 ms of creation time. A bucket then holds only
 * the lower halves, work in time order stays within the processor's cache, and no resize is large. Several threads may
 * read while none writes.
 */
public final class RequestSet {
    /** An estimate for ids that are dense in time, at the lowest load factor. */
    public static final int BYTES_PER_ID = 11;

    private static final class Bucket extends IntOpenHashSet {
        private static final long serialVersionUID = 1;

        Bucket() {
            super(2);
        }

        int touchSlot(int value) {
            return key[HashCommon.mix(value) & mask];
        }
    }

    private final Long2ObjectOpenHashMap<Bucket> buckets = new Long2ObjectOpenHashMap<>();

    public static RequestSet of(List<MemberBatch> batches) {
        RequestSet set = new RequestSet();
        for (MemberBatch batch : batches) {
            for (long requestId : batch.ids()) {
                set.add(requestId);
            }
        }
        return set;
    }

    /** Returns false if the set already has {@code requestId}. */
    public boolean add(long requestId) {
        return buckets.computeIfAbsent(getBucket(requestId), _ -> new Bucket()).add((int) requestId);
    }

    public boolean contains(long requestId) {
        IntOpenHashSet bucket = buckets.get(getBucket(requestId));
        return bucket != null && bucket.contains((int) requestId);
    }

    /** Returns the slot at which a lookup of {@code requestId} starts. Its only use is to load a cache line. */
    public int touchSlot(long requestId) {
        Bucket bucket = buckets.get(getBucket(requestId));
        return bucket == null ? 0 : bucket.touchSlot((int) requestId);
    }

    private static long getBucket(long requestId) {
        return requestId >>> Integer.SIZE;
    }
}
