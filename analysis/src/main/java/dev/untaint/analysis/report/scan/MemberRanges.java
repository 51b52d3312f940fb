package dev.untaint.analysis.report.scan;

import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Divides overlapping batches into ranges of ids of about equal size, without copying all of them. Immutable. */
final class MemberRanges {
    private static final int SAMPLES_PER_RANGE = 32;
    private static final int MIN_SAMPLE_INTERVAL = 64;

    /** Each range searches every batch. */
    private static final int MAX_RANGE_COUNT = 1_024;

    private final List<MemberBatch> batches;
    private final LongArrayList sampledIds = new LongArrayList();

    MemberRanges(List<MemberBatch> batches) {
        this.batches = batches;
        long memberCount = batches.stream().mapToLong(MemberBatch::size).sum();
        int interval = (int) Math.max(MIN_SAMPLE_INTERVAL, memberCount / MAX_RANGE_COUNT / SAMPLES_PER_RANGE);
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
        long fromId = index == 0 ? 0 : sampledIds.getLong(index * SAMPLES_PER_RANGE);
        long toId = index + 1 == getCount() ? Long.MAX_VALUE : sampledIds.getLong((index + 1) * SAMPLES_PER_RANGE);
        List<MemberBatch> parts = new ArrayList<>();
        for (MemberBatch batch : batches) {
            int from = countIdsBefore(batch, fromId);
            int to = countIdsBefore(batch, toId);
            if (from < to) {
                parts.add(new MemberBatch(
                        Arrays.copyOfRange(batch.ids(), from, to), Arrays.copyOfRange(batch.causes(), from, to)));
            }
        }
        return MemberBatch.merge(parts);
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
