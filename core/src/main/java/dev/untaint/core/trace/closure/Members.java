package dev.untaint.core.trace.closure;

import dev.untaint.core.repair.BatchSpiller;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.trace.collection.PageAllocator;
import dev.untaint.core.trace.collection.PagedLongs;
import dev.untaint.core.trace.collection.RequestSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The closure so far. A new member is pending until its steps have been loaded. The tracer's thread changes this
 * between parallel phases, during which tasks only read.
 */
public final class Members {
    private final PageAllocator allocator;
    private final BatchSpiller spiller;
    private final RequestSet set;
    private final PagedLongs pendingIds;
    private final Candidates found = new Candidates();
    private final List<MemberBatch> received = new ArrayList<>();
    private long pendingStart;
    private long pendingEnd;
    private long count;
    private long markedCount;
    private long batchBytes;

    Members(PageAllocator allocator, BatchSpiller spiller) {
        this.allocator = allocator;
        this.spiller = spiller;
        set = new RequestSet(allocator);
        pendingIds = new PagedLongs(allocator);
    }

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

    /** Accounts for a batch that the caller of the tracer keeps, or spills it. */
    public MemberBatch retainBatch(MemberBatch batch) {
        if (!allocator.tryReserveHeap(batch.getHeapBytes())) {
            spiller.spill(batch);
        }
        batchBytes += batch.getHeapBytes();
        return batch;
    }

    public void addReceived(MemberBatch batch) {
        long[] ids = batch.ids();
        long[] causes = batch.causes();
        int size = 0;
        while (size < ids.length && add(ids[size], causes[size])) {
            size++;
        }
        if (size == ids.length) {
            received.add(batch);
            return;
        }
        long[] newIds = ids.clone();
        long[] newCauses = causes.clone();
        for (int index = size + 1; index < ids.length; index++) {
            if (add(ids[index], causes[index])) {
                newIds[size] = ids[index];
                newCauses[size++] = causes[index];
            }
        }
        received.add(retainBatch(new MemberBatch(Arrays.copyOf(newIds, size), Arrays.copyOf(newCauses, size))));
    }

    public int getPendingCount() {
        return Math.clamp(pendingEnd - pendingStart, 0, Integer.MAX_VALUE);
    }

    /** Removes up to {@code maxCount} pending members, and returns their ids in increasing order. */
    public long[] takePending(int maxCount) {
        long[] ids = new long[Math.min(maxCount, getPendingCount())];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = pendingIds.get(pendingStart++);
        }
        if (pendingStart == pendingEnd) {
            pendingStart = 0;
            pendingEnd = 0;
        }
        Arrays.sort(ids);
        return ids;
    }

    /** Returns the members that this tracer has found since the last call. */
    public List<MemberBatch> drainFound() {
        List<MemberBatch> batches = found.drainBatches();
        batches.forEach(this::retainBatch);
        return batches;
    }

    /** Returns the new members that were received since the last call. */
    public List<MemberBatch> drainReceived() {
        received.removeIf(batch -> batch.size() == 0);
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

    /** Includes the retained batches. */
    public long getAllocatedBytes() {
        return set.getHeapBytes() + pendingIds.getHeapBytes() + batchBytes;
    }

    private boolean add(long requestId, long cause) {
        if (!set.add(requestId)) {
            return false;
        }
        pendingIds.ensureCapacity(pendingEnd + 1);
        pendingIds.set(pendingEnd++, requestId);
        count++;
        markedCount += cause == MemberBatch.MARKED ? 1 : 0;
        return true;
    }
}
