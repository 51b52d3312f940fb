package dev.untaint.analysis.report.revision;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Narrows a closure of the replay engine to the requests that its repair removes. The closure also has those that it
 * restores, and those that stay removed.
 */
public final class RemovalFilter {
    private RemovalFilter() {}

    /** Returns {@code source} without the other requests. */
    public static GroupClosure selectRemoved(GroupClosure source, ReportMemory memory) {
        ReportMemory.Allocation allocation = memory.createAllocation();
        List<MemberBatch> batches = new ArrayList<>();
        long copiedCount = 0;
        for (MemberBatch batch : source.closure().batches()) {
            MemberBatch removed = batch.filter(index -> {
                long cause = batch.getCause(index);
                long id = batch.getId(index);
                return cause == MemberBatch.UNSENT
                        ? Closure.findRemoval(source.earlierClosures(), id) == null
                        : !MemberBatch.isKept(cause) && cause != MemberBatch.RETAINED;
            });
            copiedCount += removed.size() == batch.size() ? 0 : removed.size();
            allocation.growTo(copiedCount * 2 * Long.BYTES);
            if (removed.size() > 0) {
                batches.add(removed);
            }
        }
        return source.withBatches(batches);
    }
}
