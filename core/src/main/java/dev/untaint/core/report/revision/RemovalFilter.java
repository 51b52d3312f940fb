package dev.untaint.core.report.revision;

import dev.untaint.core.history.RevisionLog;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.report.scan.BudgetedIdSet;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.ReportMemory;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Narrows a closure of the replay engine to the requests that its repair removes. The closure also has those that it
 * restores, those that stay removed, and the old ids of child requests that are delivered under new ones.
 */
public final class RemovalFilter {
    private RemovalFilter() {}

    /**
     * Returns {@code source} without the other requests.
     *
     * @param omitsRedelivered reads all revisions, to omit the redelivered children of this group's senders too
     */
    public static GroupClosure selectRemoved(GroupClosure source, ClosureScan scan, boolean omitsRedelivered) {
        ReportMemory.Allocation allocation = scan.memory().createAllocation();
        List<MemberBatch> batches = new ArrayList<>();
        long copiedCount = 0;
        try (BudgetedIdSet redeliveredIds = new BudgetedIdSet(scan.memory())) {
            if (omitsRedelivered && hasUnsentChildren(source.closure())) {
                RevisionScan.visitKeys(scan, keys -> keys.forEach(key -> findRedelivered(scan, key, redeliveredIds)));
            }
            for (MemberBatch batch : source.closure().batches()) {
                MemberBatch removed = batch.filter(index -> {
                    long cause = batch.getCause(index);
                    long id = batch.getId(index);
                    return cause == MemberBatch.UNSENT
                            ? !redeliveredIds.contains(id) && Closure.findRemoval(source.earlierClosures(), id) == null
                            : cause != MemberBatch.RESTORED && cause != MemberBatch.RETAINED;
                });
                copiedCount += removed.size() == batch.size() ? 0 : removed.size();
                allocation.growTo(copiedCount * 2 * Long.BYTES);
                if (removed.size() > 0) {
                    batches.add(removed);
                }
            }
        }
        return source.withBatches(batches);
    }

    private static boolean hasUnsentChildren(Closure closure) {
        return closure.batches().stream()
                .anyMatch(batch -> IntStream.range(0, batch.size())
                        .anyMatch(index -> batch.getCause(index) == MemberBatch.UNSENT));
    }

    private static void findRedelivered(ClosureScan scan, RevisedKey key, BudgetedIdSet redeliveredIds) {
        LongOpenHashSet ids = new LongOpenHashSet(0);
        key.forEachCall(call -> call.changes()
                .deliveries()
                .forEach(delivery -> ids.add(delivery.send().childId())));
        if (ids.isEmpty()) {
            return;
        }
        // A delivery names the id that the sender got, and an earlier repair may have replaced that.
        RevisionLog.visitKey(
                scan.history().createReader(),
                scan.topology(),
                scan.earlierClosures(),
                key.getShard().service(),
                key.getKey(),
                scan.closure().endOffset(),
                record -> {
                    if (record instanceof StreamRecord.SendAdded added && ids.contains(added.getSentId())) {
                        ids.add(added.send().childId());
                    }
                });
        synchronized (redeliveredIds) {
            ids.forEach((long id) -> redeliveredIds.add(id));
        }
    }
}
