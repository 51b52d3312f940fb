package dev.untaint.analysis.trace.collection;

import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of request ids, in buckets of 16 s of creation time. A bucket holds 32 bits of each id: its key also has the
 * upper bits of the sequence number, which are mostly 0. So hours of ids need few buckets, whose headers stay in the
 * processor's cache, as does a whole bucket for work in time order. Several threads may
 * read while none writes, or add ids of distinct stripes.
 *
 * <pre>
 * bucket, in ints: | count of used slots | 1 if it has the value 0 | slot ... |
 * </pre>
 */
public final class RequestSet {
    /** An estimate for ids that are dense in time, at the lowest load factor. */
    public static final int BYTES_PER_ID = 11;

    private static final int STRIPE_COUNT = 64;
    private static final int BUCKET_TIME_SHIFT = 37;
    private static final int UPPER_SEQUENCE_SHIFT = 5;
    private static final int UPPER_SEQUENCE_MASK = 31 << UPPER_SEQUENCE_SHIFT;
    private static final int COUNT = 0;
    private static final int ZERO_SLOT = 1;
    private static final int FIRST_SLOT = 2;
    private static final int MIN_SLOT_COUNT = 4;

    private static final class Stripe {
        final Long2ObjectOpenHashMap<Page> buckets = new Long2ObjectOpenHashMap<>(2);
        long heapBytes;
    }

    private final PageAllocator allocator;
    private final @Nullable Stripe[] stripes = new Stripe[STRIPE_COUNT];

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
        Page bucket = findBucket(requestId);
        if (bucket == null) {
            bucket = addBucket(requestId, MIN_SLOT_COUNT);
        }
        int slot = findSlot(bucket, getSlotValue(requestId));
        if (bucket.getInt(slot) != 0) {
            return false;
        }
        bucket.setInt(slot, slot == ZERO_SLOT ? 1 : getSlotValue(requestId));
        int count = bucket.getInt(COUNT) + 1;
        bucket.setInt(COUNT, count);
        if (count > getSlotCount(bucket) / 4 * 3) {
            getOrAddStripe(requestId).heapBytes -= bucket.getHeapBytes();
            moveBucket(bucket, addBucket(requestId, 2 * getSlotCount(bucket)));
        }
        return true;
    }

    public boolean contains(long requestId) {
        Page bucket = findBucket(requestId);
        return bucket != null && bucket.getInt(findSlot(bucket, getSlotValue(requestId))) != 0;
    }

    /** Returns the slot at which a lookup of {@code requestId} starts. Its only use is to load a cache line. */
    public int touchSlot(long requestId) {
        Page bucket = findBucket(requestId);
        return bucket == null
                ? 0
                : bucket.getInt(FIRST_SLOT + (HashCommon.mix(getSlotValue(requestId)) & (getSlotCount(bucket) - 1)));
    }

    public long getHeapBytes() {
        long byteCount = 0;
        for (Stripe stripe : stripes) {
            byteCount += stripe == null ? 0 : stripe.heapBytes;
        }
        return byteCount;
    }

    public static int getStripeIndex(long requestId) {
        return (int) getBucketKey(requestId) & (STRIPE_COUNT - 1);
    }

    private @Nullable Page findBucket(long requestId) {
        Stripe stripe = stripes[getStripeIndex(requestId)];
        return stripe == null ? null : stripe.buckets.get(getBucketKey(requestId));
    }

    private Stripe getOrAddStripe(long requestId) {
        Stripe stripe = stripes[getStripeIndex(requestId)];
        if (stripe == null) {
            stripe = new Stripe();
            stripes[getStripeIndex(requestId)] = stripe;
        }
        return stripe;
    }

    private static long getBucketKey(long requestId) {
        return requestId >>> BUCKET_TIME_SHIFT | (requestId & UPPER_SEQUENCE_MASK) << Integer.SIZE;
    }

    /** Returns the bits that the bucket's key lacks. */
    private static int getSlotValue(long requestId) {
        int timeBits = (int) (requestId >>> Integer.SIZE) << UPPER_SEQUENCE_SHIFT;
        return ((int) requestId & ~UPPER_SEQUENCE_MASK) | (timeBits & UPPER_SEQUENCE_MASK);
    }

    private Page addBucket(long requestId, int slotCount) {
        Page bucket = allocator.allocate((FIRST_SLOT + slotCount) * Integer.BYTES);
        Stripe stripe = getOrAddStripe(requestId);
        stripe.buckets.put(getBucketKey(requestId), bucket);
        stripe.heapBytes += bucket.getHeapBytes();
        return bucket;
    }

    private void moveBucket(Page from, Page to) {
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
