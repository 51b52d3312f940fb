package dev.untaint.core.trace.collection;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/** The fields that wait for a fold, each once, in order of offset. Not thread-safe. */
public final class FieldQueue {
    public static final long EMPTY = Long.MAX_VALUE;

    private static final int BYTES_PER_FIELD = 48;

    private final Int2LongOpenHashMap offsetsByRow = new Int2LongOpenHashMap();
    /** A binary heap. An entry that differs from offsetsByRow is obsolete, and is dropped when it reaches the top. */
    private long[] offsets = new long[8];

    private int[] rows = new int[8];
    private int size;

    public FieldQueue() {
        offsetsByRow.defaultReturnValue(EMPTY);
    }

    public boolean contains(int row) {
        return offsetsByRow.containsKey(row);
    }

    /** Queues {@code row}, unless it is queued at or before {@code offset}. */
    public void add(int row, long offset) {
        if (offset >= offsetsByRow.get(row)) {
            return;
        }
        offsetsByRow.put(row, offset);
        if (size == rows.length) {
            offsets = Arrays.copyOf(offsets, 2 * size);
            rows = Arrays.copyOf(rows, 2 * size);
        }
        int index = size++;
        for (; index > 0 && offsets[(index - 1) / 2] > offset; index = (index - 1) / 2) {
            moveEntry((index - 1) / 2, index);
        }
        offsets[index] = offset;
        rows[index] = row;
    }

    public long getFirstOffset() {
        return size == 0 ? EMPTY : offsets[0];
    }

    /** Removes the field with the first offset, and returns its row. */
    public int removeFirst() {
        int row = rows[0];
        offsetsByRow.remove(row);
        while (size > 0 && offsetsByRow.get(rows[0]) != offsets[0]) {
            removeTop();
        }
        return row;
    }

    public long getAllocatedBytes() {
        return (long) rows.length * BYTES_PER_FIELD;
    }

    private void removeTop() {
        size--;
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            child += child + 1 < size && offsets[child + 1] < offsets[child] ? 1 : 0;
            if (offsets[child] >= offsets[size]) {
                break;
            }
            moveEntry(child, index);
            index = child;
        }
        moveEntry(size, index);
    }

    private void moveEntry(int from, int to) {
        offsets[to] = offsets[from];
        rows[to] = rows[from];
    }
}
