package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.analysis.trace.field.FieldTable;
import dev.untaint.analysis.trace.field.MemberWrites;
import dev.untaint.analysis.trace.field.Partitions;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FoldStarts;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that the members of a final closure wrote in one log group, with the offsets at which their folds start.
 * It holds no values, so it is much smaller than a tracer. Any thread may read it.
 */
public final class WrittenFields {
    /** A task moves its writes into the tables once it has buffered this many operations. */
    private static final int MAX_BUFFERED_OPS = 16_384;

    /** Counters take at most this fraction of the free memory. Hot ones come early, and the others are folded. */
    private static final int COUNTER_MEMORY_DIVISOR = 8;

    /** Loads the writing steps of some members, and shows each to {@code observer}. */
    public interface Task {
        void loadSteps(ClosureScan.StepVisitor observer);
    }

    /** A key in one of the tables. */
    public record Key(FieldTable table, int row) {}

    public final TraceContext context;
    /** By the index of a key's partition. */
    public final List<FieldTable> tables =
            Stream.generate(FieldTable::new).limit(Partitions.COUNT).toList();
    /** The shards on which members wrote. */
    public final BitSet shardIds = new BitSet();

    private final Map<FieldTable, Int2ObjectMap<WrittenCounter>> countersByTable = new HashMap<>();
    private final long maxCountersPerTable;

    /** Throws {@link MemoryBudgetException} if the scan's memory has no room for the fields and the members. */
    public WrittenFields(ClosureScan scan) {
        this(scan, task -> task.loadSteps((_, _, _) -> {}));
    }

    /** {@code runner} must run each task, on the task's thread. So a caller sees the steps without a second scan. */
    public WrittenFields(ClosureScan scan, Consumer<Task> runner) {
        context = scan.createContext();
        maxCountersPerTable =
                scan.memory().getFreeBytes() / COUNTER_MEMORY_DIVISOR / tables.size() / WrittenCounter.ALLOCATED_BYTES;
        List<TableWriter> writers = tables.stream()
                .map(table -> new TableWriter(table, scan.memory().createAllocation()))
                .toList();
        scan.tasks()
                .forEachMemberBatch(
                        scan.closure(),
                        members -> runner.accept(observer -> loadMembers(scan, members, writers, observer)));
    }

    /** Returns null if no member wrote {@code key}. */
    public @Nullable Key findKey(int shardId, ByteSlice key) {
        long serviceHash = context.getServiceHash(shardId);
        long keyTerm = Terms.ofKey(serviceHash, key);
        FieldTable table = tables.get(Partitions.getIndex(keyTerm));
        int row = table.findKey(keyTerm, serviceHash, key.toByteArray());
        return row == NameTable.NOT_FOUND ? null : new Key(table, row);
    }

    /** Returns null unless the members have only added to the field. */
    public @Nullable WrittenCounter findCounter(FieldTable table, int row) {
        return Objects.requireNonNull(countersByTable.get(table)).get(row);
    }

    private void loadMembers(
            ClosureScan scan, MemberBatch members, List<TableWriter> writers, ClosureScan.StepVisitor observer) {
        WriteBuffer buffer = new WriteBuffer(writers);
        scan.visitWritingSteps(members, (offset, shard, step) -> {
            buffer.visit(offset, shard, step);
            observer.visit(offset, shard, step);
        });
        buffer.flush();
    }

    /** Collects one task's writes by partition, so that it takes each table's lock seldom. */
    private final class WriteBuffer implements ClosureScan.StepVisitor {
        private final List<TableWriter> writers;
        private final List<MemberWrites> buffers =
                Stream.generate(MemberWrites::new).limit(Partitions.COUNT).toList();
        private final BitSet writtenShardIds = new BitSet();
        private int opCount;

        WriteBuffer(List<TableWriter> writers) {
            this.writers = writers;
        }

        @Override
        public void visit(long offset, ShardInfo shard, RecordView step) {
            long serviceHash = context.getServiceHash(shard.id());
            if (!writesField(serviceHash, step)) {
                return;
            }
            long keyTerm = Terms.ofKey(serviceHash, step.getKey());
            buffers.get(Partitions.getIndex(keyTerm)).addStep(offset, serviceHash, keyTerm, step, context.pinnedFields);
            writtenShardIds.set(shard.id());
            opCount += step.getOpCount();
            if (opCount >= MAX_BUFFERED_OPS) {
                flush();
            }
        }

        void flush() {
            for (int index = 0; index < buffers.size(); index++) {
                if (buffers.get(index).getStepCount() > 0) {
                    writers.get(index).addWrites(buffers.get(index));
                }
            }
            opCount = 0;
            synchronized (shardIds) {
                shardIds.or(writtenShardIds);
            }
        }

        private boolean writesField(long serviceHash, RecordView step) {
            for (OpCursor op = step.rewindOps(); op.next(); ) {
                if (context.pinnedFields.isRemovableWrite(serviceHash, op)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final class TableWriter implements MemberWrites.Visitor {
        private final EventLoader loader = new EventLoader(context);
        private final FoldStarts foldStarts = new FoldStarts(context.earlierClosures, loader);
        private final FieldTable table;
        private final ReportMemory.Allocation allocation;
        private final Int2ObjectMap<WrittenCounter> counters = new Int2ObjectOpenHashMap<>();

        TableWriter(FieldTable table, ReportMemory.Allocation allocation) {
            this.table = table;
            this.allocation = allocation;
            countersByTable.put(table, counters);
        }

        synchronized void addWrites(MemberWrites writes) {
            writes.drain(this);
            loader.clearLargeRecords();
            loader.reader.clearCache();
            allocation.growTo(table.getAllocatedBytes() + (long) counters.size() * WrittenCounter.ALLOCATED_BYTES);
        }

        @Override
        public int visitKey(long serviceHash, long keyTerm, byte[] key) {
            return table.findOrAddKey(keyTerm, serviceHash, key);
        }

        @Override
        public void visitWrite(long offset, int keyRow, long fieldTerm, byte[] field, long delta) {
            int fieldCount = table.getFieldCount();
            int row = table.findOrAddField(keyRow, fieldTerm, field);
            // Recorded values up to an earlier repair's commit may have writes that it has undone.
            boolean isCountable = delta != MemberWrites.NO_DELTA && offset >= context.earlierClosures.getEndOffset();
            if (isCountable && row == fieldCount && counters.size() < maxCountersPerTable) {
                counters.put(row, new WrittenCounter(offset));
            }
            WrittenCounter counter = counters.get(row);
            if (counter != null && !(isCountable && counter.removeAdd(delta))) {
                counters.remove(row);
            }
            long startOffset = table.get(row, FieldTable.Column.START_OFFSET);
            if (offset < startOffset) {
                table.set(
                        row,
                        FieldTable.Column.START_OFFSET,
                        offset < context.earlierClosures.getEndOffset()
                                ? foldStarts.findStartOffset(table.getName(row), offset)
                                : offset);
            }
        }
    }
}
