package dev.untaint.core.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Members of a closure, immutable and sorted by id.
 *
 * <p>Between tracers, a batch may instead hold the start times of child requests, in place of their causes. A round is
 * then complete only when those have arrived too. Such a batch is never part of a closure.
 *
 * @param causes for each id, {@link #MARKED}, or an earlier member that sent it or wrote what it observed
 */
public record MemberBatch(long[] ids, long[] causes) {
    public static final long MARKED = 0;

    /** Bounds the time that the owner thread of a log group spends on one batch. */
    public static final int MAX_SIZE = 16_384;

    public static MemberBatch merge(List<MemberBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        LongArrayList ids = new LongArrayList();
        LongArrayList causes = new LongArrayList();
        for (MemberBatch batch : batches) {
            ids.addElements(ids.size(), batch.ids);
            causes.addElements(causes.size(), batch.causes);
        }
        MemberBatch merged = new MemberBatch(ids.toLongArray(), causes.toLongArray());
        LongArrays.quickSort(merged.ids, merged.causes);
        return merged;
    }

    /** Returns a negative number, which no cause is. */
    public static long encodeStartTime(long startMillis) {
        return -startMillis;
    }

    public static long decodeStartTime(long encodedTime) {
        return -encodedTime;
    }

    public boolean hasStartTimes() {
        return causes.length > 0 && causes[0] < 0;
    }

    public int size() {
        return ids.length;
    }

    /** Returns a negative number if {@code id} is not in this batch. */
    public int indexOf(long id) {
        return ids.length == 0 || id < ids[0] || id > ids[ids.length - 1] ? -1 : Arrays.binarySearch(ids, id);
    }
}
