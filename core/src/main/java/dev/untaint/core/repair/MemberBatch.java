package dev.untaint.core.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Members of a closure, immutable and sorted by id.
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

    public int size() {
        return ids.length;
    }

    /** Returns a negative number if {@code id} is not in this batch. */
    public int indexOf(long id) {
        return ids.length == 0 || id < ids[0] || id > ids[ids.length - 1] ? -1 : Arrays.binarySearch(ids, id);
    }
}
