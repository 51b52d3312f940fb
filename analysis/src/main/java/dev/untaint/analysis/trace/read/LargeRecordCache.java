package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.fold.RecordHeader;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recently read large records, with their operations indexed by field. Without it, folding each field of a step
 * that wrote n fields would copy and parse n * n operations. Not thread-safe.
 *
 * <p>A field that read more records than the cache holds would evict each before the next field needs it. So a field
 * reads one <b>window</b> of records, which fits the cache, and then waits until the other fields have caught up.
 */
public final class LargeRecordCache {
    /** Smaller records are cheaper to parse again. */
    public static final int MIN_OP_COUNT = 64;

    /** For a loader that works on one field only. */
    static final long DEFAULT_CAPACITY_BYTES = 1 << 20;
    /** A report reads no windows, and checks its memory budget after each record. */
    public static final long REPORT_CAPACITY_BYTES = 128 << 20;

    /** One record. Its operations are encoded one by one, so that each can be decoded alone. */
    public static final class Entry {
        private static final Codec<Op> OP_CODEC = Codecs.get(Op.class);
        private static final Op GET_ALL = new Op.GetAll();
        private static final int OVERHEAD_BYTES = 200;
        private static final long HASH_MASK = -1L << Integer.SIZE;

        final RecordHeader header;
        final byte[] key;

        private final byte[] fieldOps;
        /** Sorted. For each operation on a field: the field's hash in the high half, and its position in fieldOps. */
        private final long[] index;
        /** For each get_all, the position of the operation after it. */
        private final int[] getAllPositions;

        private Entry(RecordHeader header, RecordView record) {
            this.header = header;
            key = record.getKey().toByteArray();
            ByteWriter writer = new ByteWriter();
            LongArrayList elements = new LongArrayList(record.getOpCount());
            IntArrayList scans = new IntArrayList();
            for (OpCursor op = record.rewindOps(); op.next(); ) {
                if (op.getKind().hasField()) {
                    elements.add((op.getField().computeHash(0) & HASH_MASK) | writer.size());
                    OP_CODEC.write(writer, op.decode());
                } else if (op.getKind() == OpCursor.Kind.GET_ALL
                        && (scans.isEmpty() || scans.topInt() < writer.size())) {
                    scans.add(writer.size());
                }
            }
            fieldOps = writer.toByteArray();
            index = elements.toLongArray();
            Arrays.sort(index);
            getAllPositions = scans.toIntArray();
        }

        /** Visits the operations on a field in order, with one get_all for those in each gap around them. */
        void visitOps(FieldName name, Consumer<Op> visitor) {
            long hash = ByteSlice.computeHash(0, name.field) & HASH_MASK;
            String field = name.getField();
            int previousPosition = -1;
            for (int element = toInsertionPoint(Arrays.binarySearch(index, hash));
                    element < index.length && (index[element] & HASH_MASK) == hash;
                    element++) {
                int position = (int) index[element];
                var op = (Op.FieldOp) OP_CODEC.read(new ByteReader(fieldOps, position, fieldOps.length - position));
                if (op.field().equals(field)) {
                    visitGetAll(previousPosition, position, visitor);
                    visitor.accept(op);
                    previousPosition = position;
                }
            }
            visitGetAll(previousPosition, fieldOps.length, visitor);
        }

        private void visitGetAll(int afterPosition, int lastPosition, Consumer<Op> visitor) {
            int next = toInsertionPoint(Arrays.binarySearch(getAllPositions, afterPosition + 1));
            if (next < getAllPositions.length && getAllPositions[next] <= lastPosition) {
                visitor.accept(GET_ALL);
            }
        }

        private long getAllocatedBytes() {
            return (long) OVERHEAD_BYTES
                    + key.length
                    + fieldOps.length
                    + (long) index.length * Long.BYTES
                    + (long) getAllPositions.length * Integer.BYTES;
        }

        private static int toInsertionPoint(int searchResult) {
            return searchResult >= 0 ? searchResult : ~searchResult;
        }
    }

    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
    private long capacityBytes;
    private long cachedBytes;
    private long windowBytes;

    LargeRecordCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** A cache that exceeds the positive {@code capacityBytes} shrinks with its next entry. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Nullable Entry findEntry(long offset) {
        Entry entry = entries.isEmpty() ? null : entries.getAndMoveToLast(offset);
        windowBytes += entry == null ? 0 : entry.getAllocatedBytes();
        return entry;
    }

    /** Indexes a record that is not cached. Like a window, the cache exceeds its capacity by up to one record. */
    Entry addEntry(long offset, RecordHeader header, RecordView record) {
        while (cachedBytes >= capacityBytes) {
            cachedBytes -= entries.removeFirst().getAllocatedBytes();
        }
        Entry entry = new Entry(header, record);
        cachedBytes += entry.getAllocatedBytes();
        windowBytes += entry.getAllocatedBytes();
        entries.put(offset, entry);
        return entry;
    }

    public void startWindow() {
        windowBytes = 0;
    }

    public boolean isWindowEmpty() {
        return windowBytes == 0;
    }

    public boolean isWindowFull() {
        return windowBytes >= capacityBytes;
    }

    public long getAllocatedBytes() {
        return cachedBytes;
    }

    public void clear() {
        entries.clear();
        cachedBytes = 0;
    }
}
