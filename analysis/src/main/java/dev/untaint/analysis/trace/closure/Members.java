package dev.untaint.analysis.trace.closure;

import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.analysis.trace.collection.PagedLongs;
import dev.untaint.analysis.trace.collection.Quantiles;
import dev.untaint.analysis.trace.collection.RequestSet;
import dev.untaint.model.repair.BatchSpiller;
import dev.untaint.model.repair.MemberBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The closure so far. A new member is pending until its steps have been loaded. The tracer's thread changes this
 * between parallel phases, during which tasks only read.
 */
public final class Members {
    private static final int MIN_TASK_IDS = 1_024;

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
        addReceived(List.of(batch), new Workers(null));
    }

    /** Every group adds every member, so this runs in parallel: each task takes some stripes of the set. */
    public void addReceived(List<MemberBatch> batches, Workers workers) {
        long[][] ids = new long[batches.size()][];
        boolean[][] isKnown = new boolean[batches.size()][];
        long idCount = 0;
        for (int index = 0; index < ids.length; index++) {
            ids[index] = batches.get(index).ids();
            isKnown[index] = new boolean[ids[index].length];
            idCount += ids[index].length;
        }
        int taskCount = Math.clamp(idCount / MIN_TASK_IDS, 1, workers.getParallelism());
        workers.runTasks(taskCount, idCount, task -> {
            for (int index = 0; index < ids.length; index++) {
                addStripes(ids[index], task, taskCount, isKnown[index]);
            }
        });
        for (int index = 0; index < ids.length; index++) {
            addNewMembers(batches.get(index), isKnown[index]);
        }
    }

    private void addStripes(long[] ids, int task, int taskCount, boolean[] isKnown) {
        long stripeMask = 0;
        for (int stripe = task; stripe < Long.SIZE; stripe += taskCount) {
            stripeMask |= 1L << stripe;
        }
        for (int index = 0; index < ids.length; index++) {
            if (((stripeMask >>> RequestSet.getStripeIndex(ids[index])) & 1) != 0 && !set.add(ids[index])) {
                isKnown[index] = true;
            }
        }
    }

    private void addNewMembers(MemberBatch batch, boolean[] isKnown) {
        long[] ids = batch.ids();
        long[] causes = batch.causes();
        long previousCount = count;
        for (int index = 0; index < ids.length; index++) {
            if (!isKnown[index]) {
                addPending(ids[index], causes[index]);
            }
        }
        int newCount = (int) (count - previousCount);
        if (newCount > 0) {
            received.add(
                    newCount == ids.length
                            ? batch
                            : retainBatch(new MemberBatch(
                                    omitKnown(ids, isKnown, newCount), omitKnown(causes, isKnown, newCount))));
        }
    }

    private static long[] omitKnown(long[] values, boolean[] isKnown, int newCount) {
        long[] result = new long[newCount];
        for (int index = 0, size = 0; size < newCount; index++) {
            if (!isKnown[index]) {
                result[size++] = values[index];
            }
        }
        return result;
    }

    public int getPendingCount() {
        return Math.clamp(pendingEnd - pendingStart, 0, Integer.MAX_VALUE);
    }

    /** Removes up to {@code maxCount} pending members, and returns their ids in increasing order. */
    public long[] takePending(int maxCount) {
        return takePending(maxCount, new Workers(null));
    }

    public long[] takePending(int maxCount, Workers workers) {
        long[] ids = new long[Math.min(maxCount, getPendingCount())];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = pendingIds.get(pendingStart++);
        }
        if (pendingStart == pendingEnd) {
            pendingStart = 0;
            pendingEnd = 0;
        }
        return sortIds(ids, workers);
    }

    /** Each task selects the ids between two quantiles of a sample, and sorts those. */
    private static long[] sortIds(long[] ids, Workers workers) {
        int taskCount = Math.clamp(ids.length / MemberBatch.MAX_SIZE, 1, workers.getParallelism());
        if (taskCount == 1) {
            Arrays.sort(ids);
            return ids;
        }
        var ranges = new Quantiles(ids, ids.length, taskCount);
        long[] sorted = new long[ids.length];
        workers.runTasks(
                taskCount,
                ids.length,
                task -> sortRange(ids, ranges.getMinValue(task), ranges.getMaxValue(task), sorted));
        return sorted;
    }

    private static void sortRange(long[] ids, long minId, long maxId, long[] sorted) {
        int fromIndex = 0;
        for (long id : ids) {
            fromIndex += id < minId ? 1 : 0;
        }
        int toIndex = fromIndex;
        for (long id : ids) {
            if (id >= minId && id <= maxId) {
                sorted[toIndex++] = id;
            }
        }
        Arrays.sort(sorted, fromIndex, toIndex);
    }

    /** Returns the members that this tracer has found since the last call. */
    public List<MemberBatch> drainFound() {
        List<MemberBatch> batches = found.drainBatches();
        batches.forEach(this::retainBatch);
        return batches;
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

    /** Includes the retained batches. */
    public long getAllocatedBytes() {
        return set.getHeapBytes() + pendingIds.getHeapBytes() + batchBytes;
    }

    private boolean add(long requestId, long cause) {
        if (!set.add(requestId)) {
            return false;
        }
        addPending(requestId, cause);
        return true;
    }

    private void addPending(long requestId, long cause) {
        pendingIds.ensureCapacity(pendingEnd + 1);
        pendingIds.set(pendingEnd++, requestId);
        count++;
        markedCount += cause == MemberBatch.MARKED ? 1 : 0;
    }
}
