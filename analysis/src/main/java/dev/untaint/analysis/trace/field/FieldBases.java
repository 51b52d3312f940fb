package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.collection.FieldQueue;
import dev.untaint.analysis.trace.collection.PagedLongs;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.model.repair.FieldBase;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link FieldBase}s of one partition. Without them, a repair that overlaps the one before it would keep
 * that one's history from expiring. One thread uses it at a time.
 */
final class FieldBases {
    /** The bases of all partitions are saved in one log entry. */
    private static final int MAX_BYTES = 256 << 10;

    private static final int PAGE_RECORDS = 1_024;

    private final TraceContext context;
    private final FieldTable table;
    private final EventLoader loader;
    private final LongArrayList offsets = new LongArrayList();
    private final Int2ObjectOpenHashMap<FieldBase> basesByRow = new Int2ObjectOpenHashMap<>(2);

    /** By row: {@link Long#MAX_VALUE} minus the offset of the first write of a member, or 0. */
    private final PagedLongs firstWrites;

    /** The rows whose base is outdated, at their first writes. */
    private final FieldQueue queue;

    /** The fold of the first row of the queue, up to {@link #foldedOffset}. */
    private @Nullable FoldState state;

    private long foldedOffset;
    private long byteCount;
    private boolean incomplete;

    FieldBases(TraceContext context, FieldTable table, EventLoader loader) {
        this.context = context;
        this.table = table;
        this.loader = loader;
        firstWrites = new PagedLongs(context.allocator);
        queue = new FieldQueue(context.allocator);
        incomplete = context.job.frozen() || context.job.scope() != null;
    }

    /** Takes each write of a member that precedes the end of the earlier closures. */
    void addWrite(int row, long offset) {
        if (incomplete) {
            return;
        }
        firstWrites.ensureCapacity(row + 1L);
        if (Long.MAX_VALUE - offset > firstWrites.get(row)) {
            firstWrites.set(row, Long.MAX_VALUE - offset);
            byteCount -= getBytes(basesByRow.remove(row));
            queue.add(row, offset);
            state = null;
        }
    }

    boolean hasWork() {
        return !incomplete && queue.getFirstOffset() != FieldQueue.EMPTY;
    }

    /** Folds about {@code maxWork} records. */
    void advance(long maxWork) {
        for (long work = 0; work < maxWork && hasWork(); work += offsets.size() + 1) {
            foldPage(queue.getFirstRow(), queue.getFirstOffset());
        }
        loader.reader.clearCache();
    }

    /** Returns null if a base cannot be saved. */
    @Nullable Collection<FieldBase> findAll() {
        return incomplete ? null : basesByRow.values();
    }

    private void foldPage(int row, long toOffset) {
        FieldName name = table.getName(row);
        if (state == null) {
            foldedOffset = table.get(row, FieldTable.Column.START_OFFSET);
            state = context.earlierClosures.createInitialState(foldedOffset, name.field);
        }
        foldedOffset = loader.findOffsets(name, foldedOffset, toOffset, PAGE_RECORDS, offsets);
        for (int index = 0; index < offsets.size(); index++) {
            EventBlock record = new EventBlock(offsets.getLong(index), 1);
            loader.loadRecord(name, record.fromOffset, record);
            record.applyStep(0, record.size(), state);
        }
        if (foldedOffset < toOffset) {
            return;
        }
        if (!state.getClean().equals(state.getReal())) {
            basesByRow.put(
                    row,
                    new FieldBase(name.serviceHash, name.getKey(), name.getField(), state.getReal(), state.getClean()));
            byteCount += getBytes(basesByRow.get(row));
        }
        incomplete = state.isSymbolic() || byteCount > MAX_BYTES;
        queue.removeFirst();
        state = null;
    }

    private static long getBytes(@Nullable FieldBase base) {
        return base == null ? 0 : base.getMaxBytes();
    }
}
