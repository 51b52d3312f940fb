package dev.untaint.core.trace;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.OpCursor;
import dev.untaint.core.record.RecordView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups the operations of recently read large records by field. Without it, folding each field of a step that wrote n
 * fields would parse n * n operations. Not thread-safe.
 */
final class LargeRecordCache {
    /** Smaller records are cheaper to parse again. */
    static final int MIN_OP_COUNT = 64;

    private static final int MAX_CACHED_OP_COUNT = 1 << 19;

    private record Entry(List<Op> ops, Map<String, IntArrayList> indexesByField, BitSet getAllIndexes) {}

    private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();
    private int cachedOpCount;

    /** Adds the operations of {@code record} on {@code field} to {@code ops}, with the get_alls around them. */
    void findOps(long offset, RecordView record, String field, List<Op> ops) {
        Entry entry = entries.get(offset);
        if (entry == null) {
            entry = createEntry(record);
            while (!entries.isEmpty() && cachedOpCount + record.getOpCount() > MAX_CACHED_OP_COUNT) {
                cachedOpCount -= entries.pollFirstEntry().getValue().ops.size();
            }
            cachedOpCount += record.getOpCount();
        }
        entries.putLast(offset, entry);
        int getAllIndex = entry.getAllIndexes.nextSetBit(0);
        for (int index :
                entry.indexesByField.getOrDefault(field, IntArrayList.of()).toIntArray()) {
            if (getAllIndex >= 0 && getAllIndex < index) {
                ops.add(entry.ops.get(getAllIndex));
                getAllIndex = entry.getAllIndexes.nextSetBit(index);
            }
            ops.add(entry.ops.get(index));
        }
        if (getAllIndex >= 0) {
            ops.add(entry.ops.get(getAllIndex));
        }
    }

    void clear() {
        entries.clear();
        cachedOpCount = 0;
    }

    private static Entry createEntry(RecordView record) {
        Entry entry = new Entry(new ArrayList<>(), new HashMap<>(), new BitSet());
        for (OpCursor cursor = record.rewindOps(); cursor.next(); ) {
            Op op = cursor.decode();
            if (op instanceof Op.FieldOp fieldOp) {
                entry.indexesByField
                        .computeIfAbsent(fieldOp.field(), _ -> new IntArrayList(1))
                        .add(entry.ops.size());
            } else if (op instanceof Op.GetAll) {
                entry.getAllIndexes.set(entry.ops.size());
            }
            entry.ops.add(op);
        }
        return entry;
    }
}
