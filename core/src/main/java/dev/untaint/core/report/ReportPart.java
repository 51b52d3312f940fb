package dev.untaint.core.report;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.report.block.PartOutput;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.block.RowBlockWriter;
import dev.untaint.core.report.change.ChangeScan;
import dev.untaint.core.report.change.PairingRows;
import dev.untaint.core.report.exposed.ExposedScan;
import dev.untaint.core.report.honest.HonestScan;
import dev.untaint.core.report.member.MemberScan;
import dev.untaint.core.report.revision.RemovalFilter;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.MemoryBudgetException;
import dev.untaint.core.report.scan.ShardAccess;
import java.util.Set;

/** What one log group contributes to a list, or to a section of the summary. */
public enum ReportPart {
    /** The members without their descriptions. Each is in the part of exactly one group. */
    MEMBER_IDS,
    MEMBERS,
    /** The members that are not marked, with their inputs. */
    UNDONE,
    TIMED_OUT,
    /** The pairings that new runs of aborted requests have made since the repair. */
    LATE_EFFECTS,
    CHANGES,
    EFFECTS,
    VIOLATIONS,
    /** The three before it, and the top fields. */
    PREVIEW,
    REPLAYED,
    RESPONSES,
    STOPPED,
    PINNED_WRITES,
    /** The three before it, the counts of the replayed requests, and the handlers that a replay can run. */
    HONEST,
    EXPOSED,
    EXPOSED_COUNT;

    /** Returns whether the part reads much of the log, which may take far longer than the trace. */
    public boolean readsLog() {
        return this == UNDONE || this == EXPOSED || this == EXPOSED_COUNT;
    }

    /** Returns whether the part takes enough work to need threads of its own. */
    public boolean isScan(GroupClosure source) {
        return switch (this) {
            case TIMED_OUT, LATE_EFFECTS -> false;
            case MEMBER_IDS -> source.closure().engineRun() != null;
            case HONEST ->
                source.closure().engineRun() != null || !source.closure().pins().isEmpty();
            case CHANGES, EFFECTS -> !source.committed();
            default -> true;
        };
    }

    /** Writes the part. If it exceeds the memory budget, or its records expire meanwhile, its last block says so. */
    public void produceBlocks(GroupClosure source, ClosureScan scan, ShardAccess shards, PartOutput output) {
        try {
            if (source.closure().engineRun() == null) {
                runScan(source, scan, shards, output);
            } else {
                GroupClosure removed = RemovalFilter.selectRemoved(
                        source, scan, this == MEMBER_IDS || this == MEMBERS || this == UNDONE);
                runScan(removed, removed.createScan(scan.tasks(), scan.memory()), shards, output);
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
            case MEMBER_IDS -> listMemberIds(source, scan, output.createWriter());
            case MEMBERS, UNDONE -> {
                new MemberScan(source.group(), scan, this == UNDONE, output).run();
                if (!source.hasAllMemberSteps()) {
                    output.addBlock(new ReportBlock.Gap(
                            "records of the oldest requests have expired in log group " + source.group()));
                }
            }
            case LATE_EFFECTS -> PairingRows.writeLateRows(source, output.createWriter());
            case TIMED_OUT -> listTimedOut(source, output.createWriter());
            case CHANGES -> new ChangeScan(source, scan, shards, Set.of(RowBlock.Kind.CHANGE), output).run();
            case EFFECTS -> new ChangeScan(source, scan, shards, Set.of(RowBlock.Kind.EFFECT), output).run();
            case VIOLATIONS -> new ChangeScan(source, scan, shards, Set.of(RowBlock.Kind.VIOLATION), output).run();
            case PREVIEW -> new ChangeScan(source, scan, shards, ChangeScan.SUMMARY_KINDS, output).run();
            case REPLAYED -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.REPLAYED), output).run();
            case RESPONSES -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.RESPONSE), output).run();
            case STOPPED -> new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.STOPPED), output).run();
            case PINNED_WRITES ->
                new HonestScan(source.group(), scan, Set.of(RowBlock.Kind.PINNED_WRITE), output).run();
            case HONEST -> {
                new HonestScan(source.group(), scan, HonestScan.SUMMARY_KINDS, output).run();
                shards.listResubmittableHandlers()
                        .forEach((shard, names) ->
                                output.addBlock(new ReportBlock.ResubmittableHandlers(shard.service(), names)));
            }
            case EXPOSED, EXPOSED_COUNT -> new ExposedScan(source.group(), scan, shards, output).run(this == EXPOSED);
        }
    }

    /** Group 0 lists all members but unsent children: only the sender's group knows whether those are redelivered. */
    private static void listMemberIds(GroupClosure source, ClosureScan scan, RowBlockWriter writer) {
        if (source.group() != 0 && source.closure().engineRun() == null) {
            return;
        }
        for (MemberBatch batch : source.closure().batches()) {
            long[] ids = batch.ids();
            long[] causes = batch.causes();
            for (int index = 0; index < ids.length; index++) {
                int group = causes[index] == MemberBatch.UNSENT
                        ? scan.topology().getShard(Ids.getShardId(ids[index])).group()
                        : 0;
                if (group == source.group()) {
                    writer.addRow(
                            RowBlock.Category.of(RowBlock.Kind.PLAIN),
                            new ReportRow.MemberId(ids[index], causes[index] == MemberBatch.MARKED));
                }
            }
        }
        writer.flush();
    }

    private static void listTimedOut(GroupClosure source, RowBlockWriter writer) {
        source.forEachRecord(StreamRecord.RepairFinished.class, (shard, record) -> {
            for (long requestId : record.timedOutRequestIds()) {
                writer.addRow(
                        RowBlock.Category.of(RowBlock.Kind.PLAIN), new ReportRow.TimedOut(requestId, shard.service()));
            }
        });
        writer.flush();
    }
}
