package dev.untaint.core.report.scan;

import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Divides overlapping batches into ranges of ids of about equal size, without copying all of them. Immutable. */
final class MemberRanges {
    private static final int SAMPLES_PER_RANGE = 32;
    private static final int MIN_SAMPLE_INTERVAL = 64;

    /** A larger range makes larger reads of the disk, and fewer blocks of rows. */
    private static final int PREFERRED_RANGE_COUNT = 32;

    private static final int MAX_PREFERRED_RANGE_SIZE = 32_768;

    /** Each range searches every batch. */
    private static final int MAX_RANGE_COUNT = 1_024;

    private final List<MemberBatch> batches;
    private final LongArrayList sampledIds = new LongArrayList();

    MemberRanges(List<MemberBatch> batches) {
        this.batches = batches;
        long memberCount = batches.stream().mapToLong(MemberBatch::size).sum();
        long rangeSize = Math.max(
                Math.min(memberCount / PREFERRED_RANGE_COUNT, MAX_PREFERRED_RANGE_SIZE), memberCount / MAX_RANGE_COUNT);
        int interval = (int) Math.max(MIN_SAMPLE_INTERVAL, rangeSize / SAMPLES_PER_RANGE);
        int index = 0;
        for (MemberBatch batch : batches) {
            for (; index < batch.size(); index += interval) {
                sampledIds.add(batch.getId(index));
            }
            index -= batch.size();
        }
        sampledIds.unstableSort(null);
    }

    int getCount() {
        return Math.ceilDiv(sampledIds.size(), SAMPLES_PER_RANGE);
    }

    /** The result is not empty. */
    MemberBatch copyRange(int index) {
        List<MemberBatch> parts = new ArrayList<>();
        forEachPart(index, index + 1, parts::add);
        return MemberBatch.merge(parts);
    }

    /** Passes on a copy of each batch's members in the ranges from {@code fromIndex} to before {@code toIndex}. */
    void forEachPart(int fromIndex, int toIndex, Consumer<MemberBatch> sink) {
        for (MemberBatch batch : batches) {
            int from = countIdsBefore(batch, getFirstId(fromIndex));
            int to = countIdsBefore(batch, getFirstId(toIndex));
            if (from < to) {
                sink.accept(new MemberBatch(
                        Arrays.copyOfRange(batch.ids(), from, to), Arrays.copyOfRange(batch.causes(), from, to)));
            }
        }
    }

    private long getFirstId(int index) {
        if (index == 0) {
            return 0;
        }
        return index == getCount() ? Long.MAX_VALUE : sampledIds.getLong(index * SAMPLES_PER_RANGE);
    }

    private static int countIdsBefore(MemberBatch batch, long id) {
        int low = 0;
        int high = batch.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (batch.getId(middle) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
