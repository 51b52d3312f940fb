package dev.untaint.core.trace;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The members whose steps are not loaded yet, oldest first. Many groups find members of the same period, and loading
 * those together reads each index block and each page of records once. Not thread-safe.
 */
final class PendingMembers {
    /** A bucket has the ids of 512 ms. */
    private static final int BUCKET_SHIFT = Integer.SIZE;

    private static final long NO_BUCKET = -1;

    private final Long2ObjectRBTreeMap<LongArrayList> buckets = new Long2ObjectRBTreeMap<>();
    private long lastBucketKey = NO_BUCKET;
    private LongArrayList lastBucket = new LongArrayList(0);
    private int size;

    int size() {
        return size;
    }

    void add(long requestId) {
        if (requestId >>> BUCKET_SHIFT != lastBucketKey) {
            lastBucketKey = requestId >>> BUCKET_SHIFT;
            lastBucket = buckets.computeIfAbsent(lastBucketKey, _ -> new LongArrayList(0));
        }
        lastBucket.add(requestId);
        size++;
    }

    /** Removes up to {@code maxCount} ids from the oldest buckets, and returns them in increasing order. */
    long[] removeOldest(int maxCount) {
        long[] ids = new long[Math.min(maxCount, size)];
        for (int count = 0; count < ids.length; ) {
            LongArrayList bucket = buckets.get(buckets.firstLongKey());
            int remainingCount = Math.max(0, bucket.size() - (ids.length - count));
            bucket.getElements(remainingCount, ids, count, bucket.size() - remainingCount);
            count += bucket.size() - remainingCount;
            bucket.size(remainingCount);
            if (remainingCount == 0) {
                buckets.remove(buckets.firstLongKey());
            }
        }
        size -= ids.length;
        lastBucketKey = NO_BUCKET;
        Arrays.sort(ids);
        return ids;
    }
}
