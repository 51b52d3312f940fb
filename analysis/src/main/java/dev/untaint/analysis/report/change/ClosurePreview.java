package dev.untaint.analysis.report.change;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.FieldReplay;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.report.scan.WrittenCounter;
import dev.untaint.analysis.report.scan.WrittenFields;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.analysis.trace.field.FieldTable;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.analysis.trace.read.TimelinePrefetch;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a closure would change in one log group, as of its end offset. Visitors run on several threads at once. */
public final class ClosurePreview {
    private static final int KEYS_PER_TASK = 2_048;
    private static final int KEYS_PER_PREFETCH = 128;
    /** The objects of a {@link Field} or of an operation, without the bytes of names and values. */
    private static final int OBJECT_BYTES = 256;

    /** An effect that a member emitted. */
    public record Effect(ShardInfo shard, FeedItem.MemberEffect effect) {}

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

    private record KeyRange(FieldTable table, int fromRow, int toRow) {}

    private final WrittenFields writtenFields;
    private final TraceContext context;
    private final ReportMemory memory;
    private final BudgetedIdSet markedIds;

    private ClosurePreview(ClosureScan scan, WrittenFields writtenFields) {
        this.writtenFields = writtenFields;
        context = writtenFields.context;
        memory = scan.memory();
        markedIds = new BudgetedIdSet(memory);
        for (MemberBatch batch : scan.closure().batches()) {
            for (int index = 0; index < batch.size(); index++) {
                if (batch.causes()[index] == MemberBatch.MARKED) {
                    markedIds.add(batch.ids()[index]);
                }
            }
        }
    }

    public static void visitEffects(ClosureScan scan, Consumer<ScanTasks.Results<Effect>> visitor) {
        scan.tasks()
                .forEachMemberBatch(
                        scan.closure(),
                        batch -> visitor.accept(action -> scan.visitWritingSteps(batch, createEffectReader(action))));
    }

    /**
     * Visits, for each key that has any, the fields that have a compensation or tainted a member. A symbolic
     * compensation may have no operations, and may equal the current value.
     *
     * @throws MemoryBudgetException if the scan's memory has no room for the preview
     */
    public static void visitKeys(ClosureScan scan, Consumer<ScanTasks.Results<List<Field>>> visitor) {
        visitKeys(scan, new WrittenFields(scan), visitor);
    }

    /** Does the work of {@link #visitEffects} and of {@link #visitKeys}, with one scan of the members' writes. */
    static void visitAll(
            ClosureScan scan,
            Consumer<ScanTasks.Results<Effect>> effectVisitor,
            Consumer<ScanTasks.Results<List<Field>>> keyVisitor) {
        var fields = new WrittenFields(
                scan, task -> effectVisitor.accept(action -> task.loadSteps(createEffectReader(action))));
        visitKeys(scan, fields, keyVisitor);
    }

    private static void visitKeys(
            ClosureScan scan, WrittenFields fields, Consumer<ScanTasks.Results<List<Field>>> visitor) {
        ClosurePreview preview = new ClosurePreview(scan, fields);
        List<KeyRange> ranges = new ArrayList<>();
        for (FieldTable table : fields.tables) {
            for (int row = 0; row < table.getKeyCount(); row += KEYS_PER_TASK) {
                ranges.add(new KeyRange(table, row, Math.min(row + KEYS_PER_TASK, table.getKeyCount())));
            }
        }
        // A hot key has an early row, and its long task should start first.
        ranges.sort(Comparator.comparingInt(KeyRange::fromRow));
        scan.tasks().forEach(ranges, range -> visitor.accept(action -> preview.replayKeys(range, action)));
    }

    private static ClosureScan.StepVisitor createEffectReader(Consumer<Effect> action) {
        return (_, shard, step) -> {
            for (OpCursor op = step.rewindOps(); op.next(); ) {
                if (op.getKind() == OpCursor.Kind.EMIT) {
                    Op.Emit emit = (Op.Emit) op.decode();
                    var effect = new FeedItem.MemberEffect(
                            emit.effectId(), step.getRequestId(), emit.type(), emit.payload());
                    action.accept(new Effect(shard, effect));
                }
            }
        };
    }

    private void replayKeys(KeyRange range, Consumer<List<Field>> action) {
        FieldTable table = range.table;
        try (FieldReplay replay = new FieldReplay(context, memory);
                ReportMemory.Allocation allocation = memory.createAllocation()) {
            for (int keyRow = range.fromRow; keyRow < range.toRow; keyRow++) {
                if ((keyRow - range.fromRow) % KEYS_PER_PREFETCH == 0) {
                    prefetchKeys(
                            replay.getReader(),
                            new KeyRange(table, keyRow, Math.min(keyRow + KEYS_PER_PREFETCH, range.toRow)));
                }
                KeySummary key = new KeySummary(findMemberScans(replay.getReader(), table, keyRow), allocation);
                for (int row = table.getLastField(keyRow);
                        row != NameTable.NOT_FOUND;
                        row = table.getPreviousField(row)) {
                    addField(replay, table, row, key);
                }
                if (!key.fields.isEmpty()) {
                    action.accept(key.fields);
                }
            }
        }
    }

    private void prefetchKeys(HistoryReader reader, KeyRange range) {
        FieldTable table = range.table;
        TimelinePrefetch prefetch = new TimelinePrefetch();
        for (int keyRow = range.fromRow; keyRow < range.toRow; keyRow++) {
            for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
                FieldName name = table.getName(row);
                prefetch.addField(
                        name.keyTerm,
                        name.fieldTerm,
                        table.get(row, FieldTable.Column.START_OFFSET),
                        writtenFields.findCounter(table, row) != null);
            }
        }
        prefetch.flush(reader);
    }

    private void addField(FieldReplay replay, FieldTable table, int row, KeySummary key) {
        FieldName name = table.getName(row);
        long fromOffset = table.get(row, FieldTable.Column.START_OFFSET);
        WrittenCounter counter = key.scanOffsets.length > 0 ? null : writtenFields.findCounter(table, row);
        WrittenCounter.State state =
                counter == null ? null : replay.summarizeCounter(counter, name, fromOffset, context.endOffset);
        if (state == null) {
            FieldSummary field = new FieldSummary(key);
            field.finish(name, replay.replay(name, fromOffset, context.endOffset, field));
        } else if (state.cleanValue() != null) {
            var compensation = new FeedItem.Compensation(
                    name.getKey(), name.getField(), state.version(), state.cleanValue(), List.of());
            ShardInfo shard = context.topology.getShard(state.shardId());
            key.fields.add(new Field(
                    shard,
                    compensation.key(),
                    compensation.field(),
                    new Value.Int(state.realValue()),
                    compensation,
                    0));
            key.addBytes((long) OBJECT_BYTES + name.key.length + name.field.length);
        }
    }

    /** Returns the offsets of the get_alls of tainted members on a key. */
    private long[] findMemberScans(HistoryReader reader, FieldTable table, int keyRow) {
        long fromOffset = Long.MAX_VALUE;
        for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
            fromOffset = Math.min(fromOffset, table.get(row, FieldTable.Column.START_OFFSET));
        }
        FieldName name = table.getName(table.getLastField(keyRow));
        LongArrayList offsets = new LongArrayList();
        reader.visitOffsets(Index.KEY_SCAN, name.keyTerm, false, fromOffset, context.endOffset, offset -> {
            RecordView step = reader.readEvent(Terms.ofKeyScans(name.keyTerm), offset);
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

    /** The results of one key, and the memory that they retain. */
    private static final class KeySummary {
        final List<Field> fields = new ArrayList<>();

        private final long[] scanOffsets;
        private final ReportMemory.Allocation allocation;
        private long byteCount;

        KeySummary(long[] scanOffsets, ReportMemory.Allocation allocation) {
            this.scanOffsets = scanOffsets;
            this.allocation = allocation;
            addBytes((long) scanOffsets.length * Long.BYTES);
        }

        void addBytes(long deltaBytes) {
            byteCount += deltaBytes;
            allocation.growTo(byteCount);
        }

        int countScansBefore(long offset) {
            int index = Arrays.binarySearch(scanOffsets, offset);
            return index >= 0 ? index : ~index;
        }
    }

    private final class FieldSummary implements FieldReplay.Visitor {
        private final KeySummary key;
        private final List<FeedItem.OperationCall> operations = new ArrayList<>();
        private @Nullable BudgetedIdSet readerIds;
        private long operationBytes;
        private long taintedCount;
        private long gapOffset;
        private long version;
        private int shardId;

        FieldSummary(KeySummary key) {
            this.key = key;
        }

        @Override
        public void visit(EventBlock record, FoldState before, FoldState after) {
            countScans(record.fromOffset, before);
            long requestId = record.getRequestId(0);
            if (before.isTainted()
                    && record.observesDifference(0, record.size(), before)
                    && isTaintedMember(requestId)) {
                readerIds = readerIds == null ? new BudgetedIdSet(memory) : readerIds;
                taintedCount += readerIds.add(requestId) ? 1 : 0;
            }
            shardId = record.lastShardId;
            version = record.lastWritePosition > 0 ? record.lastWritePosition : version;
            if (after.isSymbolic()) {
                record.visitSurvivingUpdates(after.getPendingWrites().start(), (_, call) -> {
                    operations.add(call);
                    long byteCount = (long) OBJECT_BYTES + EventBlock.getCallBytes(call);
                    operationBytes += byteCount;
                    key.addBytes(byteCount);
                    return true;
                });
            } else {
                operations.clear();
                key.addBytes(-operationBytes);
                operationBytes = 0;
            }
        }

        /** Adds the field to its key, if it has a compensation or tainted a member. */
        void finish(FieldName name, FoldState state) {
            countScans(context.endOffset, state);
            if (readerIds != null) {
                readerIds.close();
            }
            if (!state.isDirty() && taintedCount == 0) {
                return;
            }
            String keyName = name.getKey();
            String fieldName = name.getField();
            long expectedVersion = state.getReal() instanceof Value.Absent ? 0 : version;
            FeedItem.Compensation compensation = state.isDirty()
                    ? new FeedItem.Compensation(
                            keyName,
                            fieldName,
                            expectedVersion,
                            state.getClean(),
                            operations,
                            FeedItem.Compensation.getContentBytes(state.getReal()))
                    : null;
            ShardInfo shard = context.topology.getShard(shardId);
            key.fields.add(new Field(shard, keyName, fieldName, state.getReal(), compensation, taintedCount));
            key.addBytes((long) OBJECT_BYTES + name.key.length + name.field.length);
            key.addBytes((long) EventBlock.getValueBytes(state.getReal()) + EventBlock.getValueBytes(state.getClean()));
        }

        /** Counts the get_alls between the previous record and {@code toOffset}. */
        private void countScans(long toOffset, FoldState state) {
            if (state.isDirty()) {
                taintedCount += key.countScansBefore(toOffset) - key.countScansBefore(gapOffset);
            }
            gapOffset = toOffset + 1;
        }
    }
}
