package dev.untaint.core.report.member;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.report.block.ActivityCell;
import dev.untaint.core.report.block.PartOutput;
import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.block.RowBlockWriter;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.selection.FoundRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the steps of a closure's members in one log group, in parallel tasks. It lists the members whose origin is in
 * the group, and counts the writes of all. The group of the shard in a member's id lists it even without its origin.
 *
 * <p>A request's origin is where its id was created: the first step of a client's request, or the step that sent a
 * child request. So a child request has a row even if it never ran.
 */
public final class MemberScan {
    private static final int MAX_BUFFERED_OFFSETS = 1 << 16;

    private final ClosureScan scan;
    private final boolean undoneOnly;
    private final PartOutput output;
    private final Activity activity = new Activity();
    private final BitSet localShardIds = new BitSet();

    /** With {@code undoneOnly}, it lists the members that are not marked, with their inputs, and counts no writes. */
    public MemberScan(int group, ClosureScan scan, boolean undoneOnly, PartOutput output) {
        this.scan = scan;
        this.undoneOnly = undoneOnly;
        this.output = output;
        scan.topology().getShards().stream()
                .filter(shard -> shard.group() == group)
                .forEach(shard -> localShardIds.set(shard.id()));
    }

    public void run() {
        scan.tasks().forEachMemberBatch(scan.closure(), members -> new Task(members).run());
        output.addBlock(new ReportBlock.WriteCounts(List.copyOf(activity.getCells())));
    }

    private final class Task {
        private final MemberBatch members;
        private final HistoryReader reader = scan.history().createReader();
        private final RowBlockWriter writer = output.createWriter();
        private final Activity writes = new Activity();
        private final BitSet listedIndexes = new BitSet();
        private final LongArrayList offsets = new LongArrayList();
        /** The range of the members whose steps are in {@link #offsets}. */
        private int fromIndex;

        private int toIndex;

        Task(MemberBatch members) {
            this.members = members;
        }

        void run() {
            long fromOffset = scan.history().findFirstOffset(Ids.getTimeMillis(members.ids()[0]));
            long toOffset = scan.history().getEndOffset();
            for (; fromIndex < members.size(); fromIndex = toIndex) {
                offsets.clear();
                while (toIndex < members.size() && offsets.size() < MAX_BUFFERED_OFFSETS) {
                    long term = Terms.ofRequest(members.ids()[toIndex++]);
                    reader.findOffsets(Index.REQUEST, term, false, fromOffset, toOffset, Integer.MAX_VALUE, offsets);
                }
                readSteps();
            }
            for (int index = 0; index < members.size(); index++) {
                if (needsRow(index) && localShardIds.get(Ids.getShardId(members.ids()[index]))) {
                    addRow(index, null);
                }
            }
            writer.flush();
            synchronized (activity) {
                writes.getCells().forEach(activity::add);
            }
        }

        /** Reads each step once, even if it sent many of the members. */
        private void readSteps() {
            Arrays.sort(offsets.elements(), 0, offsets.size());
            for (int index = 0; index < offsets.size(); index++) {
                reader.prefetchFrom(offsets, index);
                boolean isRepeat = index > 0 && offsets.getLong(index) == offsets.getLong(index - 1);
                RecordView view = isRepeat ? null : reader.read(offsets.getLong(index));
                if (view != null && view.decode() instanceof StreamRecord.Step step) {
                    addStep(scan.topology().getShard(reader.getShardId()), step);
                }
            }
        }

        private void addStep(ShardInfo shard, StreamRecord.Step step) {
            int index = findMember(step.request().id());
            if (step.input() != null && step.request().parentId() == Ids.NONE && needsRow(index)) {
                addRow(index, FoundRequest.ofStep(shard, step));
            }
            long writeCount = 0;
            for (Op op : step.ops()) {
                if (op instanceof Op.Write) {
                    writeCount++;
                } else if (op instanceof Op.Send send && needsRow(findMember(send.childId()))) {
                    addRow(findMember(send.childId()), FoundRequest.ofChild(step.request(), send));
                }
            }
            if (!undoneOnly && index >= 0 && writeCount > 0) {
                long timeMillis = Ids.getTimeMillis(step.request().id());
                writes.add(new ActivityCell(shard.service(), step.handler(), timeMillis, 0, 0, writeCount));
            }
        }

        /** Returns a negative index for a request outside the current range. */
        private int findMember(long requestId) {
            return Arrays.binarySearch(members.ids(), fromIndex, toIndex, requestId);
        }

        private boolean needsRow(int index) {
            return index >= 0
                    && !listedIndexes.get(index)
                    && !(undoneOnly && members.causes()[index] == MemberBatch.MARKED);
        }

        private void addRow(int index, @Nullable FoundRequest origin) {
            listedIndexes.set(index);
            writer.addMember(new ReportRow.Member(members.ids()[index], members.causes()[index], origin, undoneOnly));
        }
    }
}
