package dev.untaint.core.trace;

import dev.untaint.core.record.Ids;
import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * A set of request ids, split by creation time. Work in time order then stays within the processor's cache, and no
 * resize is large. Several threads may read while none writes.
 */
final class RequestSet {
    /** An estimate for ids that are dense in time, at the lowest load factor. */
    static final int BYTES_PER_ID = 22;

    private static final int BUCKET_MILLIS_SHIFT = 10;

    private final Long2ObjectOpenHashMap<LongOpenHashSet> buckets = new Long2ObjectOpenHashMap<>();

    static RequestSet of(List<MemberBatch> batches) {
        RequestSet set = new RequestSet();
        for (MemberBatch batch : batches) {
            for (long requestId : batch.ids()) {
                set.add(requestId);
            }
        }
        return set;
    }

    /** Returns false if the set already has {@code requestId}. */
    boolean add(long requestId) {
        return buckets.computeIfAbsent(getBucket(requestId), _ -> new LongOpenHashSet(2))
                .add(requestId);
    }

    boolean contains(long requestId) {
        LongOpenHashSet bucket = buckets.get(getBucket(requestId));
        return bucket != null && bucket.contains(requestId);
    }

    private static long getBucket(long requestId) {
        return Ids.getTimeMillis(requestId) >>> BUCKET_MILLIS_SHIFT;
    }
}
