package dev.untaint.core.trace;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a closure would change in one log group, as of its end offset. It is computed on the calling thread, which may
 * be any, and takes about as much memory as a tracer. Not thread-safe.
 */
public final class ClosurePreview {
    /**
     * A field that a member wrote.
     *
     * @param compensation null if the field has its clean value again
     * @param taintedRequests the members, other than marked ones, that observed a difference in this field. A member
     *     may count for several fields, and once for each of its steps that has only a get_all.
     */
    public record Field(
            ShardInfo shard,
            String key,
            String field,
            Value currentValue,
            FeedItem.@Nullable Compensation compensation,
            long taintedRequests) {}

    private final Tracer tracer;
    private final TraceContext context;
    private final FieldReplay replay;
    private final HistoryReader reader;
    private final RequestSet markedIds = new RequestSet();

    /**
     * {@code earlierClosures} are the committed repairs before {@code closure}, in epoch order.
     *
     * @throws MemoryBudgetException if the budget of {@code memory} has no room for the preview
     */
    public ClosurePreview(
            History history,
            Topology topology,
            Closure closure,
            List<Closure> earlierClosures,
            MemoryBudget.Reservation memory) {
        tracer = Tracer.rebuild(history, topology, closure, earlierClosures, memory);
        context = tracer.context;
        replay = new FieldReplay(context);
        reader = history.createReader();
        for (MemberBatch batch : closure.batches()) {
            for (int index = 0; index < batch.size(); index++) {
                if (batch.causes()[index] == MemberBatch.MARKED) {
                    markedIds.add(batch.ids()[index]);
                }
            }
        }
    }

    /** Visits the members' effects, until {@code visitor} returns false. */
    public void visitEffects(BiPredicate<ShardInfo, FeedItem.MemberEffect> visitor) {
        tracer.feeds.visitEffects(visitor);
    }

    /**
     * Visits each field that has a compensation or tainted a member, until {@code visitor} returns false. The fields of
     * one key are consecutive. A symbolic compensation may have no operations, and may equal the current value.
     */
    public void visitFields(Predicate<Field> visitor) {
        for (Partition partition : tracer.partitions.getAll()) {
            FieldTable table = partition.table;
            for (int keyRow = 0; keyRow < table.getKeyCount(); keyRow++) {
                if (!visitKey(table, keyRow, visitor)) {
                    return;
                }
            }
        }
    }

    private boolean visitKey(FieldTable table, int keyRow, Predicate<Field> visitor) {
        long[] scanOffsets = findMemberScans(table, keyRow);
        for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
            FieldSummary summary = new FieldSummary(scanOffsets);
            FoldState state = replay.replay(table, row, context.endOffset, summary);
            summary.countScans(context.endOffset, state);
            if ((state.isDirty() || summary.getTaintedCount() > 0)
                    && !visitor.test(summary.createField(table.getName(row), state))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the offsets of the get_alls of tainted members on a key. */
    private long[] findMemberScans(FieldTable table, int keyRow) {
        long fromOffset = Long.MAX_VALUE;
        for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
            fromOffset = Math.min(fromOffset, table.get(row, FieldTable.Column.START_OFFSET));
        }
        FieldName name = table.getName(table.getLastField(keyRow));
        LongArrayList offsets = new LongArrayList();
        reader.visitOffsets(Index.KEY_SCAN, name.keyTerm, false, fromOffset, context.endOffset, offset -> {
            RecordView step = reader.read(offset);
            if (step != null && step.getKey().contentEquals(name.key) && isTaintedMember(step.getRequestId())) {
                offsets.add(offset);
            }
            return true;
        });
        return offsets.toLongArray();
    }

    private boolean isTaintedMember(long requestId) {
        return context.members.contains(requestId) && !markedIds.contains(requestId);
    }

    private final class FieldSummary implements FieldReplay.Visitor {
        private final long[] scanOffsets;
        private final LongOpenHashSet readerIds = new LongOpenHashSet(0);
        private final List<FeedItem.OperationCall> operations = new ArrayList<>();
        private long scanCount;
        private long gapOffset;
        private long version;
        private int shardId;

        FieldSummary(long[] scanOffsets) {
            this.scanOffsets = scanOffsets;
        }

        @Override
        public void visit(EventBlock record, FoldState before, FoldState after) {
            countScans(record.fromOffset, before);
            long requestId = record.getRequestId(0);
            if (before.isTainted()
                    && isTaintedMember(requestId)
                    && record.observesDifference(0, record.size(), before)) {
                readerIds.add(requestId);
            }
            shardId = record.lastShardId;
            version = record.lastWritePosition > 0 ? record.lastWritePosition : version;
            for (int index = 0; index < record.size(); index++) {
                if (record.isSurvivingOperation(index)) {
                    operations.add(record.getOperationCall(index));
                }
            }
            if (!after.isSymbolic()) {
                operations.clear();
            }
        }

        /** Counts the get_alls between the previous record and {@code toOffset}. */
        void countScans(long toOffset, FoldState state) {
            if (state.isDirty()) {
                scanCount += countScansBefore(toOffset) - countScansBefore(gapOffset);
            }
            gapOffset = toOffset + 1;
        }

        long getTaintedCount() {
            return readerIds.size() + scanCount;
        }

        Field createField(FieldName name, FoldState state) {
            long expectedVersion = state.getReal() instanceof Value.Absent ? 0 : version;
            FeedItem.Compensation compensation = state.isDirty()
                    ? new FeedItem.Compensation(
                            name.getKey(), name.getField(), expectedVersion, state.getClean(), operations)
                    : null;
            return new Field(
                    context.topology.getShard(shardId),
                    name.getKey(),
                    name.getField(),
                    state.getReal(),
                    compensation,
                    getTaintedCount());
        }

        private int countScansBefore(long offset) {
            int index = Arrays.binarySearch(scanOffsets, offset);
            return index >= 0 ? index : ~index;
        }
    }
}
