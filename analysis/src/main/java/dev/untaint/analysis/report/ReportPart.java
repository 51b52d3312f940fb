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
    MARKED_CHILDREN;

    /** Returns whether the part reads much of the log, which may take far longer than the trace. */
    public boolean readsLog() {
        return this == UNDONE
                || this == EXPOSED
                || this == EXPOSED_COUNT
                || this == ORPHANS
                || this == MARKED_CHILDREN
                || this == EXTERNAL_CALLS;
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
            GroupClosure removed =
                    source.closure().engineRun() == null ? source : RemovalFilter.selectRemoved(source, scan.memory());
            if (this == LOST_REPLIES) {
                LostReplyScan.listReplies(source, output);
            } else if (this == ORPHANS) {
                OrphanList.writePart(source, output);
            } else if (this == MARKED_CHILDREN) {
                MarkedChildList.writePart(source, output);
            }
            runScan(removed, removed.createScan(scan.tasks(), scan.memory()), shards, output);
            if (this != MEMBER_IDS && source.mayHaveLostMemberSteps()) {
                output.addBlock(new ReportBlock.Gap(
                        "log group " + source.group() + " may have lost records of these requests"));
            }
            if (source.hasExpired()) {
                output.addBlock(new ReportBlock.Expiry(source.closure().repairId()));
            }
        } catch (MemoryBudgetException error) {
            output.addBlock(new ReportBlock.Refusal("log group " + source.group() + ": " + error.getMessage()));
        }
    }

    private void runScan(GroupClosure source, ClosureScan scan, ShardAccess shards, PartOutput output) {
        switch (this) {
            case MEMBER_IDS -> listMemberIds(source, output.createWriter());
            case MEMBERS, UNDONE -> {
                new MemberScan(source.group(), scan, this == UNDONE, output).run();
                reportExpiredSteps(source, output);
            }
            case LOST_REPLIES, ORPHANS, MARKED_CHILDREN -> {} // They need the whole closure.
            case RECONCILER_CHILDREN -> {} // It needs no members.
            case CORRUPTED_KEYS -> LostReplyScan.listCorruptedKeys(scan, output);
            case EXTERNAL_CALLS -> {
                ExternalCallScan.listCalls(scan, output);
                reportExpiredSteps(source, output);
            }
            case TIMED_OUT -> listTimedOut(source, shards, output);
            case CHANGES -> new ChangeScan(source, scan, shards, Set.of(RowBlock.Kind.CHANGE), output).run();
            case EFFECTS -> new ChangeScan(source, scan, shards, Set.of(RowBlock.Kind.EFFECT), output).run();
            case VIOLATIONS -> new ChangeScan(source, scan, shards, Set.of(RowBlock.Kind.VIOLATION), output).run();
            case PREVIEW -> new ChangeScan(source, scan, shards, ChangeScan.SUMMARY_KINDS, output).run();
            case REPLAYED -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.REPLAYED), output).run();
            case RESPONSES -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.RESPONSE), output).run();
            case STOPPED -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.STOPPED), output).run();
            case PINNED_WRITES ->
                new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.PINNED_WRITE), output).run();
            case MOVED -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.MOVED), output).run();
            case NEW_CHILDREN -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.NEW_CHILD), output).run();
            case HONEST -> {
                new HonestScan(source.group(), scan, HonestScan.SUMMARY_KINDS, output).run();
                shards.listResubmittableHandlers()
                        .forEach((shard, names) ->
                                output.addBlock(new ReportBlock.ResubmittableHandlers(shard.service(), names)));
            }
            case EXPOSED, EXPOSED_COUNT -> new ExposedScan(source.group(), scan, shards, output).run(this == EXPOSED);
        }
    }

    private static void reportExpiredSteps(GroupClosure source, PartOutput output) {
        if (!source.hasAllMemberSteps()) {
            output.addBlock(
                    new ReportBlock.Gap("records of the oldest requests have expired in log group " + source.group()));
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
