package dev.untaint.analysis.report.member;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.analysis.report.block.ActivityCell;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.revision.RevisedKey;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.FoundRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lists the members whose root call has started in one log group, and counts the writes of all members there. It reads
 * the columns that the trace has read, and the log only for inputs. The group of the shard in a member's id lists it
 * even without its root call.
 */
public final class MemberScan {
    private static final int BYTES_PER_ID = 32;

    private final int group;
    private final ClosureScan scan;
    private final boolean undoneOnly;
    private final PartOutput output;
    private final Activity activity = new Activity();
    private final BitSet localShardIds = new BitSet();
    /** The members that a revision describes, instead of their first record. */
    private final LongSet revisedIds = LongSets.synchronize(new LongOpenHashSet());

    /** With {@code undoneOnly}, it lists the members that are not marked, with their inputs, and counts no writes. */
    public MemberScan(int group, ClosureScan scan, boolean undoneOnly, PartOutput output) {
        this.group = group;
        this.scan = scan;
        this.undoneOnly = undoneOnly;
        this.output = output;
        scan.topology().getShards().stream()
                .filter(shard -> shard.group() == group)
                .forEach(shard -> localShardIds.set(shard.id()));
    }

    public void run() {
        if (undoneOnly || scan.closure().hasDerivedId()) {
            RevisionScan.visitKeys(scan, keys -> {
                RowBlockWriter writer = output.createWriter();
                keys.forEach(key -> listRevisedMembers(key, writer));
                writer.flush();
            });
            scan.memory().createAllocation().growTo((long) revisedIds.size() * BYTES_PER_ID);
        }
        scan.tasks().forEachMemberBatch(scan.closure(), members -> {
            listMembers(members);
            if (!undoneOnly) {
                countWrites(members);
            }
        });
        output.addBlock(new ReportBlock.WriteCounts(List.copyOf(activity.getCells())));
    }

    /** Only a revision has a child request that a replay has added, or the input that a replay has corrected. */
    private void listRevisedMembers(RevisedKey key, RowBlockWriter writer) {
        key.forEachCall(call -> {
            long id = call.request().id();
            boolean isRevised = call.path().isEmpty() && (Ids.isDerived(id) || (undoneOnly && call.findSend() != null));
            long cause = isRevised ? scan.closure().findCause(id) : Closure.NO_CAUSE;
            if (cause != Closure.NO_CAUSE && !(undoneOnly && cause == MemberBatch.MARKED)) {
                writer.addMember(new ReportRow.Member(id, cause, key.describeRequest(call), undoneOnly));
                revisedIds.add(id);
            }
        });
    }

    private void listMembers(MemberBatch members) {
        long[] ids = members.ids();
        long[] causes = members.causes();
        BitSet unlisted = new BitSet();
        IntStream.range(0, ids.length)
                .filter(index ->
                        !undoneOnly || (causes[index] != MemberBatch.MARKED && !revisedIds.contains(ids[index])))
                .forEach(unlisted::set);
        RowBlockWriter writer = output.createWriter();
        HistoryReader log = scan.history().createReader();
        WriteCursor starts = findSteps(StepColumn.STARTS, ids);
        for (RecordView start; (start = starts.readNext()) != null; ) {
            int index = members.indexOf(start.getRequestId());
            RecordView record = !unlisted.get(index) ? null : undoneOnly ? log.read(starts.getOffset()) : start;
            if (record != null && record.decode() instanceof StreamRecord.Step step && step.input() != null) {
                FoundRequest origin = FoundRequest.ofStep(scan.topology().getShard(starts.getShardId()), step);
                writer.addMember(new ReportRow.Member(ids[index], causes[index], origin, undoneOnly));
                unlisted.clear(index);
            }
        }
        unlisted.stream()
                .filter(index -> Ids.isDerived(ids[index]) ? group == 0 : localShardIds.get(Ids.getShardId(ids[index])))
                .forEach(index -> writer.addMember(new ReportRow.Member(ids[index], causes[index], null, undoneOnly)));
        writer.flush();
    }

    private void countWrites(MemberBatch members) {
        Activity writes = new Activity();
        WriteCursor steps = findSteps(StepColumn.WRITES, members.ids());
        for (RecordView step; (step = steps.readNext()) != null; ) {
            long writeCount = 0;
            for (OpCursor op = step.rewindOps(); op.next(); ) {
                writeCount += op.getKind().hasField() && !op.getKind().isRead() ? 1 : 0;
            }
            if (writeCount > 0) {
                String service = scan.topology().getShard(steps.getShardId()).service();
                long timeMillis = Ids.getTimeMillis(step.getRequestId());
                writes.add(new ActivityCell(service, step.getHandler().toString(), timeMillis, 0, 0, writeCount));
            }
        }
        synchronized (activity) {
            writes.getCells().forEach(activity::add);
        }
    }

    private WriteCursor findSteps(StepColumn column, long[] ids) {
        History history = scan.history();
        return history.createReader()
                .findSteps(column, ids, history.findFirstOffset(Ids.getTimeMillis(ids[0])), history.getEndOffset());
    }
}
