package dev.untaint.core.report.scan;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.trace.ResultVisitor;
import dev.untaint.core.trace.Tracer;
import dev.untaint.core.trace.closure.EarlierClosures;
import dev.untaint.core.trace.closure.TraceContext;
import dev.untaint.core.trace.collection.ByteArena;
import dev.untaint.core.trace.collection.NameTable;
import dev.untaint.core.trace.collection.PageAllocator;
import dev.untaint.core.trace.feed.Feeds;
import dev.untaint.core.trace.field.ChunkWriter;
import dev.untaint.core.trace.field.Compensations;
import dev.untaint.core.trace.field.FieldTable;
import dev.untaint.core.trace.field.Partition;
import dev.untaint.core.trace.field.Partitions;
import dev.untaint.core.trace.read.FieldName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what a plan's tracer has computed: the fields that members wrote, the results of those that nothing has
 * observed, and the members' effects. With it, a report reads no member, and folds only the observed fields again. The
 * tracer goes on meanwhile. Any thread may read it.
 */
public final class TraceResult {
    private static final Codec<Compensations.Result> RESULT_CODEC = Codecs.get(Compensations.Result.class);
    private static final int EFFECT_PAGE_BYTES = 128 << 10;

    /** As {@link WrittenFields#tables}. A field's compensation address is in {@link #results}. */
    final List<FieldTable> tables =
            Stream.generate(FieldTable::new).limit(Partitions.COUNT).toList();

    private final ByteArena results = new ByteArena(PageAllocator.HEAP);
    private final List<byte[]> effectPages = new ArrayList<>();
    private @Nullable EarlierClosures earlierClosures;

    private TraceResult() {}

    /**
     * Returns null unless {@code tracer} is idle, with exactly {@code closure}.
     *
     * @throws MemoryBudgetException if the copy would take more than a third of the free memory
     */
    public static @Nullable TraceResult tryCopy(Tracer tracer, Closure closure, ReportMemory memory) {
        TraceResult result = new TraceResult();
        ReportMemory.Allocation allocation = memory.createAllocation();
        try {
            return tracer.tryVisitResult(closure, result.new Copier(allocation, memory)) ? result : null;
        } catch (MemoryBudgetException error) {
            allocation.close();
            throw error;
        }
    }

    /** Returns a context in which folds can start at the start offsets of {@link #tables}. */
    TraceContext createContext(ClosureScan scan) {
        TraceContext context = scan.createContext();
        context.earlierClosures.addFoldStarts(Objects.requireNonNull(earlierClosures));
        return context;
    }

    public List<byte[]> getEffectPages() {
        return effectPages;
    }

    /** Passes each effect of a page on, with its shard's id. */
    public static void forEachEffect(byte[] page, ObjIntConsumer<FeedItem.MemberEffect> action) {
        for (ByteReader reader = new ByteReader(page); reader.hasRemaining(); ) {
            action.accept((FeedItem.MemberEffect) ChunkWriter.ITEM_CODEC.read(reader), (int) reader.readUnsigned());
        }
    }

    /** Returns null if the field, which is in one of the copied tables, needs a fold. */
    public Compensations.@Nullable Result findResult(FieldTable table, int row) {
        long address = table.get(row, FieldTable.Column.COMPENSATION_ADDRESS);
        return address == ByteArena.NONE ? null : RESULT_CODEC.decode(results.getBytes(address));
    }

    /** Returns whether {@link #findResult} finds one. It is false in any other table of a report. */
    public static boolean hasResult(FieldTable table, int row) {
        return table.get(row, FieldTable.Column.COMPENSATION_ADDRESS) != ByteArena.NONE;
    }

    private final class Copier implements ResultVisitor {
        private final ReportMemory.Allocation allocation;
        private final ByteWriter writer = new ByteWriter();

        /** A scan needs less memory without the copy, which therefore must not be the cause of a refusal. */
        private final long maxBytes;

        private long copiedBytes;

        Copier(ReportMemory.Allocation allocation, ReportMemory memory) {
            this.allocation = allocation;
            maxBytes = memory.getFreeBytes() / 3;
        }

        @Override
        public void visitEarlierClosures(EarlierClosures closures) {
            earlierClosures = closures;
        }

        @Override
        public void visitPartition(Partition partition) {
            FieldTable source = partition.table;
            for (int keyRow = 0; keyRow < source.getKeyCount(); keyRow++) {
                boolean isScanned = partition.isScanned(keyRow);
                for (int row = source.getLastField(keyRow);
                        row != NameTable.NOT_FOUND;
                        row = source.getPreviousField(row)) {
                    FieldName name = source.getName(row);
                    addField(
                            name,
                            source.get(row, FieldTable.Column.START_OFFSET),
                            isScanned ? null : partition.compensations.findResult(row, name));
                }
            }
        }

        @Override
        public void visitFeeds(Feeds feeds) {
            writer.clear();
            feeds.visitEffects((shardId, _, item) -> {
                writer.writeRaw(item, 0, item.length);
                writer.writeUnsigned(shardId);
                if (writer.size() >= EFFECT_PAGE_BYTES) {
                    addEffectPage();
                }
            });
            addEffectPage();
        }

        private void addField(FieldName name, long startOffset, Compensations.@Nullable Result result) {
            FieldTable table = tables.get(Partitions.getIndex(name.keyTerm));
            long previousBytes = table.getAllocatedBytes() + results.getAllocatedBytes();
            int row = table.findOrAddField(
                    table.findOrAddKey(name.keyTerm, name.serviceHash, name.key), name.fieldTerm, name.field);
            table.set(row, FieldTable.Column.START_OFFSET, startOffset);
            if (result != null) {
                writer.clear();
                RESULT_CODEC.write(writer, result);
                table.set(row, FieldTable.Column.COMPENSATION_ADDRESS, results.add(writer.getArray(), writer.size()));
            }
            addBytes(table.getAllocatedBytes() + results.getAllocatedBytes() - previousBytes);
        }

        private void addEffectPage() {
            effectPages.add(writer.toByteArray());
            addBytes(writer.size());
            writer.clear();
        }

        private void addBytes(long byteCount) {
            copiedBytes += byteCount;
            if (copiedBytes > maxBytes) {
                throw new MemoryBudgetException("the copy of the tracer's result exceeds " + maxBytes + " bytes");
            }
            allocation.growTo(copiedBytes);
        }
    }
}
