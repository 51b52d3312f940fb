package dev.untaint.oracle;

import java.util.Arrays;

/**
 * Finds the rank of a request id in a set. Ids sort by time, so unlike in a hash table, the lookups for consecutive
 * steps read nearby memory. A directory of equal ranges of ids shortens the binary search. Immutable.
 */
final class SortedIds {
    private static final int MEAN_BUCKET_SIZE = 8;

    private final long[] ids;
    private final int bucketShift;
    private final int[] bucketStarts;

    /** {@code ids} must be sorted and distinct, and is not copied. */
    SortedIds(long[] ids) {
        this.ids = ids;
        long span = ids.length == 0 ? 0 : ids[ids.length - 1] - ids[0];
        long bucketWidth = Long.divideUnsigned(span, ids.length / MEAN_BUCKET_SIZE + 2);
        bucketShift = Long.SIZE - Long.numberOfLeadingZeros(bucketWidth);
        bucketStarts = new int[(int) (span >>> bucketShift) + 2];
        for (long id : ids) {
            bucketStarts[getBucket(id) + 1]++;
        }
        for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
    }

    long get(int rank) {
        return ids[rank];
    }

    /** Returns a negative number if {@code id} is not in the set. */
    int findRank(long id) {
        if (ids.length == 0 || id < ids[0] || id > ids[ids.length - 1]) {
            return -1;
        }
        int bucket = getBucket(id);
        return Arrays.binarySearch(ids, bucketStarts[bucket], bucketStarts[bucket + 1], id);
    }

    private int getBucket(long id) {
        return (int) ((id - ids[0]) >>> bucketShift);
    }
}
