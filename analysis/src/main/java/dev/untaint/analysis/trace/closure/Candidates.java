package dev.untaint.analysis.trace.closure;

import dev.untaint.model.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Requests that one task found to be members, with their causes. They may repeat, or be members already. */
public final class Candidates {
    private final LongArrayList ids = new LongArrayList();
    private final LongArrayList causes = new LongArrayList();

    public void add(long requestId, long cause) {
        ids.add(requestId);
        causes.add(cause);
    }

    public int size() {
        return ids.size();
    }

    public long getId(int index) {
        return ids.getLong(index);
    }

    public long getCause(int index) {
        return causes.getLong(index);
    }

    public void clear() {
        ids.clear();
        causes.clear();
    }

    /** Removes all candidates, and returns them in order of id. */
    public List<MemberBatch> drainBatches() {
        LongArrays.radixSort(ids.elements(), causes.elements(), 0, size());
        List<MemberBatch> batches = new ArrayList<>();
        for (int from = 0; from < size(); from += MemberBatch.MAX_SIZE) {
            int to = Math.min(size(), from + MemberBatch.MAX_SIZE);
            batches.add(new MemberBatch(
                    Arrays.copyOfRange(ids.elements(), from, to), Arrays.copyOfRange(causes.elements(), from, to)));
        }
        clear();
        return batches;
    }
}
