package dev.untaint.core.trace;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.OpCursor;
import dev.untaint.core.record.RecordView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recently read large records, with their operations grouped by field. Without it, folding each field of a step
 * that wrote n fields would copy and parse n * n operations. Not thread-safe.
 */
final class LargeRecordCache {
    /** Smaller records are cheaper to parse again. */
    static final int MIN_OP_COUNT = 64;

    private static final long MAX_CACHED_BYTES = 128 << 20;
    private static final int BYTES_PER_OP = 128;

    /** One decoded record. */
    static final class Entry {
        final RecordHeader header;
        final byte[] key;

        private final List<Op> ops = new ArrayList<>();
        private final Map<String, IntArrayList> indexesByField = new HashMap<>();
        private final BitSet getAllIndexes = new BitSet();
        private long allocatedBytes;

        private Entry(RecordHeader header, RecordView record) {
            this.header = header;
            key = record.getKey().toByteArray();
            for (OpCursor cursor = record.rewindOps(); cursor.next(); ) {
                Op op = cursor.decode();
                if (op instanceof Op.FieldOp fieldOp) {
                    indexesByField
                            .computeIfAbsent(fieldOp.field(), _ -> new IntArrayList(1))
                            .add(ops.size());
                } else if (op instanceof Op.GetAll) {
                    getAllIndexes.set(ops.size());
                }
                allocatedBytes += BYTES_PER_OP + getPayloadBytes(op);
                ops.add(op);
            }
        }

        private static long getPayloadBytes(Op op) {
            return switch (op) {
                case Op.Write write ->
                    (long) EventBlock.getValueBytes(write.before()) + EventBlock.getValueBytes(write.after());
                case Op.Send send -> send.input().length;
                case Op.Emit emit -> emit.payload().length;
                default -> 0;
            };
        }

        /** Adds the operations on {@code field} to {@code result}, with the get_alls around them. */
        void findOps(String field, List<Op> result) {
            int getAllIndex = getAllIndexes.nextSetBit(0);
            for (int index :
                    indexesByField.getOrDefault(field, IntArrayList.of()).toIntArray()) {
                if (getAllIndex >= 0 && getAllIndex < index) {
                    result.add(ops.get(getAllIndex));
                    getAllIndex = getAllIndexes.nextSetBit(index);
                }
                result.add(ops.get(index));
            }
            if (getAllIndex >= 0) {
                result.add(ops.get(getAllIndex));
            }
        }
    }

    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
    private long cachedBytes;

    @Nullable Entry findEntry(long offset) {
        return entries.isEmpty() ? null : entries.getAndMoveToLast(offset);
    }

    /** Decodes a record that is not cached, and evicts the least recently used ones to make room. */
    Entry addEntry(long offset, RecordHeader header, RecordView record) {
        Entry entry = new Entry(header, record);
        while (!entries.isEmpty() && cachedBytes + entry.allocatedBytes > MAX_CACHED_BYTES) {
            cachedBytes -= entries.removeFirst().allocatedBytes;
        }
        cachedBytes += entry.allocatedBytes;
        entries.put(offset, entry);
        return entry;
    }

    long getAllocatedBytes() {
        return cachedBytes;
    }

    void clear() {
        entries.clear();
        cachedBytes = 0;
    }
}
