package dev.untaint.core.trace.closure;

import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.trace.collection.RequestSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The closure so far. A new member is pending until its steps have been loaded. The tracer's thread changes this
 * between parallel phases, during which tasks only read.
 */
public final class Members {
    private final RequestSet set = new RequestSet();
    private final LongArrayList pendingIds = new LongArrayList();
    private final Candidates found = new Candidates();
    private final List<MemberBatch> received = new ArrayList<>();
    private int pendingStart;
    private long count;
    private long markedCount;

    public boolean contains(long requestId) {
        return set.contains(requestId);
    }

    /** See {@link RequestSet#touchSlot}. */
    public int touchSlot(long requestId) {
        return set.touchSlot(requestId);
    }

    /** Adds what this tracer found, and clears {@code candidates}. */
    public void addFound(Candidates candidates) {
        for (int index = 0; index < candidates.size(); index++) {
            if (add(candidates.getId(index), candidates.getCause(index))) {
                found.add(candidates.getId(index), candidates.getCause(index));
            }
        }
        candidates.clear();
    }

    public void addReceived(MemberBatch batch) {
        long[] ids = new long[batch.size()];
        long[] causes = new long[batch.size()];
        int size = 0;
        for (int index = 0; index < batch.size(); index++) {
            if (add(batch.ids()[index], batch.causes()[index])) {
                ids[size] = batch.ids()[index];
                causes[size++] = batch.causes()[index];
            }
        }
        if (size > 0) {
            received.add(
                    size == batch.size()
                            ? batch
                            : new MemberBatch(Arrays.copyOf(ids, size), Arrays.copyOf(causes, size)));
        }
    }

    public int getPendingCount() {
        return pendingIds.size() - pendingStart;
    }

    /** Removes up to {@code maxCount} pending members, and returns their ids in increasing order. */
    public long[] takePending(int maxCount) {
        int end = pendingStart + Math.min(maxCount, getPendingCount());
        long[] ids = Arrays.copyOfRange(pendingIds.elements(), pendingStart, end);
        pendingStart = end;
        if (pendingStart >= getPendingCount()) {
            pendingIds.removeElements(0, pendingStart);
            pendingStart = 0;
        }
        Arrays.sort(ids);
        return ids;
    }

    /** Returns the members that this tracer has found since the last call. */
    public List<MemberBatch> drainFound() {
        return found.drainBatches();
    }

    /** Returns the new members that were received since the last call. */
    public List<MemberBatch> drainReceived() {
        List<MemberBatch> batches = List.copyOf(received);
        received.clear();
        return batches;
    }

    public long getCount() {
        return count;
    }

    public long getMarkedCount() {
        return markedCount;
    }

    /** Includes the batches, which the caller of the tracer keeps. */
    public long getAllocatedBytes() {
        return count * (RequestSet.BYTES_PER_ID + 2 * Long.BYTES);
    }

    private boolean add(long requestId, long cause) {
        if (!set.add(requestId)) {
            return false;
        }
        pendingIds.add(requestId);
        count++;
        markedCount += cause == MemberBatch.MARKED ? 1 : 0;

        return true;
    }
}
