package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.trace.ClosureScan;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.core.trace.ScanTasks;
import dev.untaint.server.admin.format.ApiException;
import io.javalin.http.Context;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A repair's closure with the history of this node's log group. It holds only immutable data, so any thread may use it.
 *
 * @param earlierClosures the committed repairs before it, in epoch order
 * @param repairOffset the offset from which the shards wrote their records for a committed repair
 */
record GroupClosure(
        int group,
        Topology topology,
        History history,
        Closure closure,
        List<Closure> earlierClosures,
        boolean committed,
        long repairOffset) {
    /** Reads the closure of the call's repair, or throws why this node cannot serve it. */
    static GroupClosure read(AdminServices services, Context context) {
        long repairId = RepairEndpoints.getRepairId(context);
        return services.local().readGroup(group -> {
            Closure closure = group.findClosure(repairId);
            boolean committed = group.hasCommitted(repairId);
            // Not the end offset of closure, which a later copy of a stream moves past those records.
            long repairOffset = group.getSavedClosures().stream()
                    .filter(saved -> saved.repairId() == repairId)
                    .mapToLong(Closure::endOffset)
                    .findAny()
                    .orElse(-1);
            if (committed && repairOffset < group.getHistory().getStartOffset()) {
                throw ApiException.createExpired(describeExpiry(repairId));
            }
            if (closure == null) {
                throw ApiException.createUnavailable("the closure of repair " + repairId + " is being traced");
            }
            return new GroupClosure(
                    services.replicas().getContext().getGroup(),
                    services.getTopology(),
                    group.getHistory(),
                    closure,
                    group.getClosuresBefore(closure.epoch()),
                    committed,
                    repairOffset);
        });
    }

    static String describeExpiry(long repairId) {
        return "the records of repair " + repairId + " have expired";
    }

    /** A scan skips the records that expire while it runs, so ask this afterwards. */
    boolean hasExpired() {
        return committed && repairOffset < history.getStartOffset();
    }

    /** Returns whether the history still has every step of the members. Ask this after a scan too. */
    boolean hasAllMemberSteps() {
        long firstMemberMillis = closure.findFirstMemberMillis();
        return history.getStartOffset() == 0 || history.findFirstOffset(firstMemberMillis) > 0;
    }

    /** Returns whether the history still has every write of the members, which a replay needs. */
    boolean isReplayable() {
        return closure.firstOffset() >= history.getStartOffset();
    }

    ClosureScan createScan(ScanTasks tasks, ReportMemory memory) {
        return new ClosureScan(history, topology, closure, earlierClosures, tasks, memory);
    }

    /** Returns the cause of a member, or -1 if {@code requestId} is not one. */
    long findCause(long requestId) {
        for (MemberBatch batch : closure.batches()) {
            int index = batch.indexOf(requestId);
            if (index >= 0) {
                return batch.causes()[index];
            }
        }
        return -1;
    }

    /** Visits the records of {@code type} that the shards wrote for this repair. A plan has none. */
    <T extends StreamRecord.RepairRecord> void forEachRecord(Class<T> type, BiConsumer<ShardInfo, T> action) {
        if (!committed) {
            return;
        }
        history.find(
                Index.REPAIR,
                Terms.ofRepair(closure.epoch()),
                closure.firstOffset(),
                history.getEndOffset(),
                stored -> {
                    if (type.isInstance(stored.record())
                            && type.cast(stored.record()).epoch() == closure.epoch()) {
                        action.accept(topology.getShard(stored.shardId()), type.cast(stored.record()));
                    }
                    return true;
                });
    }
}
