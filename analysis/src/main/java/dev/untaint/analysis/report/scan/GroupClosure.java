package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.history.GroupView;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A repair's closure with the history of this node's log group. It holds only immutable data, so any thread may use it.
 *
 * @param earlierClosures the committed repairs before it, in epoch order
 * @param repairOffset the offset from which the shards wrote their records for a committed repair
 * @param lossMillis the time of the group's last accepted loss, or 0
 */
public record GroupClosure(
        int group,
        Topology topology,
        History history,
        Closure closure,
        List<Closure> earlierClosures,
        boolean committed,
        long repairOffset,
        long lossMillis) {
    /** Reports list requests only. */
    public GroupClosure {
        closure = closure.withoutEmits();
    }

    /** Reads a repair's closure on the owner thread of {@code group}, or throws {@link ReportException}. */
    public static GroupClosure read(int groupIndex, GroupView group, long repairId) {
        Closure closure = group.findClosure(repairId);
        boolean committed = group.hasCommitted(repairId);
        // Not the end offset of closure, which a later copy of a stream moves past those records.
        long repairOffset = group.getSavedClosures().stream()
                .filter(saved -> saved.repairId() == repairId)
                .mapToLong(Closure::endOffset)
                .findAny()
                .orElse(-1);
        if (committed && repairOffset < group.getHistory().getStartOffset()) {
            throw ReportException.createExpired(repairId);
        }
        if (closure == null) {
            throw new ReportException(
                    ReportException.Reason.UNAVAILABLE, "the closure of repair " + repairId + " is being traced");
        }
        return new GroupClosure(
                groupIndex,
                group.getTopology(),
                group.getHistory(),
                closure,
                group.getClosuresBefore(closure.epoch()),
                committed,
                repairOffset,
                group.getLossMillis());
    }

    public GroupClosure withBatches(List<MemberBatch> batches) {
        Closure other = closure.withContent(batches, closure.firstOffset(), closure.endOffset());
        return new GroupClosure(group, topology, history, other, earlierClosures, committed, repairOffset, lossMillis);
    }

    /** A scan skips the records that expire while it runs, so ask this afterwards. */
    public boolean hasExpired() {
        return committed && repairOffset < history.getStartOffset();
    }

    /** Returns whether no record from {@code timeMillis} on has expired. Ask this after a scan too. */
    public boolean hasRecordsFrom(long timeMillis) {
        return history.getStartOffset() == 0 || timeMillis == Long.MAX_VALUE || history.findFirstOffset(timeMillis) > 0;
    }

    /** Returns a time before which the repair did not exist. A resubmit or a revert has no selector. */
    public long findEarliestCreationMillis() {
        EngineRun run = closure.engineRun();
        long millis = earlierClosures.stream()
                .filter(earlier -> run != null && earlier.repairId() == run.targetRepairId())
                .mapToLong(Closure::cutoverMillis)
                .reduce(closure.selector().getEndMillis(), Math::max);
        return Math.min(millis, committed ? closure.cutoverMillis() : millis) - Timestamps.MAX_SKEW_MILLIS;
    }

    /** Returns a time before which the closure has no revision. Each commit restarts the runs of all plans. */
    private long findRunStartMillis() {
        return earlierClosures.stream()
                .mapToLong(earlier -> earlier.cutoverMillis() - Timestamps.MAX_SKEW_MILLIS)
                .reduce(findEarliestCreationMillis(), Math::max);
    }

    /** Revisions are written during the trace, so they expire before the commit does. An open plan keeps them. */
    public boolean mayLackRevisions() {
        return committed && closure.engineRun() != null && !hasRecordsFrom(findRunStartMillis());
    }

    /** Returns whether steps of the members may be among the entries that this group has lost. */
    public boolean mayHaveLostMemberSteps() {
        return closure.mayPrecedeLoss(lossMillis);
    }

    /** Returns whether the history still has every write of the members, which a replay needs. */
    public boolean isReplayable() {
        return Closure.findRequiredOffset(earlierClosures, closure.firstOffset()) >= history.getStartOffset();
    }

    public ClosureScan createScan(ScanTasks tasks, ReportMemory memory) {
        return new ClosureScan(history, topology, closure, earlierClosures, tasks, memory, committed);
    }

    /** Returns the cause of a member, or -1 if {@code requestId} is not one. */
    public long findCause(long requestId) {
        return closure.findCause(requestId);
    }

    /** Returns whether the request is removed once this repair has committed. */
    public boolean isRemoved(long requestId) {
        return Closure.findRemoval(
                        findCause(requestId) == Closure.NO_CAUSE ? earlierClosures : List.of(closure), requestId)
                != null;
    }

    /** Visits the effects that members have repeated, or put on a worklist. Those are in no step's ops. */
    public void forEachWithheldEffect(BiConsumer<ShardInfo, StreamRecord.Withheld> action) {
        long fromOffset = history.findFirstOffset(closure.findFirstMemberMillis());
        long toOffset = committed ? history.getEndOffset() : closure.endOffset();
        Map<Long, Runnable> visitsById = new LinkedHashMap<>();
        for (int epoch = 1; epoch < closure.epoch(); epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), fromOffset, toOffset, stored -> {
                if (stored.record() instanceof StreamRecord.Withheld withheld
                        && withheld.kind().isEffect()
                        && withheld.kind() != WithheldKind.EXPIRED_REQUEST_EFFECT
                        && closure.contains(withheld.requestId())) {
                    visitsById.putIfAbsent(
                            withheld.effectId(), () -> action.accept(topology.getShard(stored.shardId()), withheld));
                } else if (stored.record() instanceof StreamRecord.EmitReleased released) {
                    visitsById.remove(released.effectId());
                }
                return true;
            });
        }
        visitsById.values().forEach(Runnable::run);
    }

    /** Visits the records of {@code type} that the shards wrote for this repair. A plan has none. */
    public <T extends StreamRecord.RepairRecord> void forEachRecord(Class<T> type, BiConsumer<ShardInfo, T> action) {
        forEachRecord(type, 0, action);
    }

    /** Omits the records before {@code fromOffset}. */
    public <T extends StreamRecord.RepairRecord> void forEachRecord(
            Class<T> type, long fromOffset, BiConsumer<ShardInfo, T> action) {
        if (!committed) {
            return;
        }
        history.find(
                Index.REPAIR,
                Terms.ofRepair(closure.epoch()),
                Math.max(fromOffset, closure.firstOffset()),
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
