package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.trace.collection.RequestSet;

/** A set of request ids or effect ids that counts against a report's memory. Threads may read while none writes. */
public final class BudgetedIdSet implements AutoCloseable {
    private static final int IDS_PER_CHECK = 256;

    private final RequestSet ids = new RequestSet();
    private final ReportMemory.Allocation allocation;
    private int size;

    public BudgetedIdSet(ReportMemory memory) {
        allocation = memory.createAllocation();
    }

    /**
     * Returns false if the set already has {@code id}.
     *
     * @throws MemoryBudgetException if the budget has no room for the set
     */
    public boolean add(long id) {
        boolean added = ids.add(id);
        if (added && ++size % IDS_PER_CHECK == 0) {
            allocation.growTo((long) size * RequestSet.BYTES_PER_ID);
        }
        return added;
    }

    public boolean contains(long id) {
        return ids.contains(id);
    }

    public int size() {
        return size;
    }

    @Override
    public void close() {
        allocation.close();
    }
}
