package dev.untaint.analysis.report;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.change.ChangeScan;
import dev.untaint.analysis.report.change.ExpiredWorkScan;
import dev.untaint.analysis.report.change.ReconcilerChildren;
import dev.untaint.analysis.report.exposed.ExposedScan;
import dev.untaint.analysis.report.honest.HonestScan;
import dev.untaint.analysis.report.lost.LostReplyScan;
import dev.untaint.analysis.report.lost.OrphanList;
import dev.untaint.analysis.report.member.ExternalCallScan;
import dev.untaint.analysis.report.member.MarkedChildList;
import dev.untaint.analysis.report.member.MemberScan;
import dev.untaint.analysis.report.revision.RemovalFilter;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.ShardInfo;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What one log group contributes to a list, or to a section of the summary. */
public enum ReportPart {
    /** The members without their descriptions. Every group holds all of them, so only the first lists them. */
    MEMBER_IDS,
    MEMBERS,
    /** The members that are not marked, with their inputs. */
    UNDONE,
    TIMED_OUT,
    CHANGES,
    EFFECTS,
    VIOLATIONS,
    /** The three before it, and the top fields. */
    PREVIEW,
    REPLAYED,
    RESPONSES,
    STOPPED,
    PINNED_WRITES,
    MOVED,
    NEW_CHILDREN,
    /** The five before it, the counts of the replayed requests, and the handlers that a replay can run. */
    HONEST,
    EXPOSED,
    EXPOSED_COUNT,
    LOST_REPLIES,
    /** What selects among the part before it. */
    CORRUPTED_KEYS,
    ORPHANS,
    EXTERNAL_CALLS,
    /** What says whether {@link #VIOLATIONS} can have all keys. */
    RECONCILER_CHILDREN,
    MARKED_CHILDREN,
    /** The pending work of expired requests that a committed repair has stopped. */
    EXPIRED_WORK;

    /** Returns whether the part reads much of the log, which may take far longer than the trace. */
    public boolean readsLog() {
        return this == UNDONE
                || this == EXPOSED
                || this == EXPOSED_COUNT
                || this == ORPHANS
                || this == MARKED_CHILDREN
                || this == EXTERNAL_CALLS
                || this == EXPIRED_WORK;
    }

    /** Returns whether the part takes enough work to need threads of its own. */
    public boolean isScan(GroupClosure source) {
        return switch (this) {
            case MEMBER_IDS, TIMED_OUT, LOST_REPLIES, RECONCILER_CHILDREN -> false;
            case HONEST ->
                source.closure().engineRun() != null || !source.closure().pins().isEmpty();
            case CHANGES, EFFECTS -> !source.committed();
            default -> true;
        };
    }

    /** Writes the part. If it exceeds the memory budget, or its records expire meanwhile, its last block says so. */
    public void produceBlocks(GroupClosure source, ClosureScan scan, ShardAccess shards, PartOutput output) {
        if (this == RECONCILER_CHILDREN) {
            ReconcilerChildren.writePart(source, output);
            return;
        }
        try {
            runScan(source, scan, shards, output);
            PartCoverage.writeGaps(this, source, output);
        } catch (MemoryBudgetException error) {
            output.addBlock(new ReportBlock.Refusal("log group " + source.group() + ": " + error.getMessage()));
        }
    }

    private void runScan(GroupClosure source, ClosureScan wholeScan, ShardAccess shards, PartOutput output) {
        GroupClosure removed =
                source.closure().engineRun() == null ? source : RemovalFilter.selectRemoved(source, wholeScan.memory());
        ClosureScan scan = removed.createScan(wholeScan.tasks(), wholeScan.memory());
        Consumer<Set<RowBlock.Kind>> listChanges = kinds -> new ChangeScan(removed, scan, shards, kinds, output).run();
        Consumer<Set<RowBlock.Kind>> listHonestWork = kinds -> new HonestScan(removed, scan, kinds, output).run();
        switch (this) {
            case MEMBER_IDS -> listMemberIds(removed, output.createWriter());
            case MEMBERS, UNDONE -> new MemberScan(source.group(), scan, this == UNDONE, output).run();
            case LOST_REPLIES -> LostReplyScan.listReplies(source, output);
            case ORPHANS -> OrphanList.writePart(source, output);
            case MARKED_CHILDREN -> MarkedChildList.writePart(source, output);
            case RECONCILER_CHILDREN -> {} // It needs no members.
            case CORRUPTED_KEYS -> LostReplyScan.listCorruptedKeys(scan, output);
            case EXTERNAL_CALLS -> ExternalCallScan.listCalls(source, scan, output);
            case EXPIRED_WORK -> ExpiredWorkScan.listStoppedWork(source, shards, output);
            case TIMED_OUT -> listTimedOut(source, shards, output);
            case CHANGES -> listChanges.accept(Set.of(RowBlock.Kind.CHANGE));
            case EFFECTS -> listChanges.accept(Set.of(RowBlock.Kind.EFFECT));
            case VIOLATIONS -> listChanges.accept(Set.of(RowBlock.Kind.VIOLATION));
            case PREVIEW -> listChanges.accept(ChangeScan.SUMMARY_KINDS);
            case REPLAYED -> listHonestWork.accept(Set.of(RowBlock.Kind.REPLAYED));
            case RESPONSES -> listHonestWork.accept(Set.of(RowBlock.Kind.RESPONSE));
            case STOPPED -> listHonestWork.accept(Set.of(RowBlock.Kind.STOPPED));
            case PINNED_WRITES -> listHonestWork.accept(Set.of(RowBlock.Kind.PINNED_WRITE));
            case MOVED -> listHonestWork.accept(Set.of(RowBlock.Kind.MOVED));
            case NEW_CHILDREN -> listHonestWork.accept(Set.of(RowBlock.Kind.NEW_CHILD));
            case HONEST -> {
                listHonestWork.accept(HonestScan.SUMMARY_KINDS);
                shards.listResubmittableHandlers()
                        .forEach((shard, names) ->
                                output.addBlock(new ReportBlock.ResubmittableHandlers(shard.service(), names)));
            }
            // The absence of a restored request has corrupted values too.
            case EXPOSED, EXPOSED_COUNT ->
                new ExposedScan(source.group(), wholeScan, shards, output).run(this == EXPOSED);
        }
    }

    private static void listMemberIds(GroupClosure source, RowBlockWriter writer) {
        for (MemberBatch batch : source.group() == 0 ? source.closure().batches() : List.<MemberBatch>of()) {
            for (int index = 0; index < batch.size(); index++) {
                writer.addRow(
                        RowBlock.Category.of(RowBlock.Kind.PLAIN),
                        new ReportRow.MemberId(batch.ids()[index], batch.causes()[index] == MemberBatch.MARKED));
            }
        }
        writer.flush();
    }

    private static void listTimedOut(GroupClosure source, ShardAccess shards, PartOutput output) {
        if (!source.committed()) {
            return;
        }
        RowBlockWriter writer = output.createWriter();
        History history = source.history();
        // A command can time out in an aborted attempt, before the closure's first offset.
        history.find(Index.REPAIR, Terms.ofRepair(source.closure().epoch()), 0, history.getEndOffset(), stored -> {
            long[] requestIds = switch (stored.record()) {
                case StreamRecord.CommandTimedOut command -> new long[] {command.requestId()};
                case StreamRecord.RepairFinished finished -> finished.timedOutRequestIds();
                default -> new long[0];
            };
            ShardInfo shard = source.topology().getShard(stored.shardId());
            for (long requestId : requestIds) {
                writer.addRow(
                        RowBlock.Category.of(RowBlock.Kind.PLAIN), new ReportRow.TimedOut(requestId, shard.service()));
            }
            if (requestIds.length >= StreamRecord.RepairFinished.MAX_TIMED_OUT_IDS) {
                output.addBlock(new ReportBlock.Gap("shard " + shard.getName() + " has recorded only its first "
                        + requestIds.length + " timed-out commands"));
            }
            return true;
        });
        writer.flush();
        // A command gets its error before the record is durable. Only the time of the last crash is known.
        Closure closure = source.closure();
        long fromMillis = Math.min(closure.selector().toMillis(), closure.cutoverMillis());
        for (StreamState stream : shards.listStreams()) {
            if (stream.lastCrashMillis() > fromMillis) {
                String name = source.topology().getShard(stream.shardId()).getName();
                output.addBlock(new ReportBlock.Gap("shard " + name + " may have lost timed-out commands in a crash"));
            }
        }
    }
}
