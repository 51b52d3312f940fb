package dev.untaint.core.trace;

import dev.untaint.core.codec.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A hash table from a parent and a name to a row of longs, in primitive arrays only. Rows are numbered from 0, start as
 * zeros and are never removed. While no row is added, several threads may read, and may write distinct rows.
 */
final class NameTable {
    static final int NOT_FOUND = -1;

    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_ROWS = 1 << PAGE_SHIFT;
    private static final int INITIAL_ROWS = 8;
    private static final int PARENT = -2;
    private static final int NAME = -1;

    private final int stride;
    private final ByteArena names = new ByteArena();
    private long[][] pages;
    /** Each slot holds a 32-bit hash and the row number plus 1, so a probe and a resize read no row. */
    private long[] slots = new long[2 * INITIAL_ROWS];

    private int rowCount;

    NameTable(int columnCount) {
        stride = columnCount - PARENT;
        pages = new long[][] {new long[INITIAL_ROWS * stride]};
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the row or {@link #NOT_FOUND}. {@code term} is a hash of {@code parent} and {@code name}. */
    int find(long term, long parent, byte[] name) {
        return (int) slots[findSlot(computeHash(term), parent, name)] - 1;
    }

    int findOrAdd(long term, long parent, byte[] name) {
        int hash = computeHash(term);
        int slot = findSlot(hash, parent, name);
        if (slots[slot] != 0) {
            return (int) slots[slot] - 1;
        }
        int row = addRow();
        set(row, PARENT, parent);
        set(row, NAME, names.add(name, name.length));
        slots[slot] = (long) hash << Integer.SIZE | (row + 1);
        if (rowCount > slots.length / 4 * 3) {
            growSlots();
        }
        return row;
    }

    long get(int row, int column) {
        return pages[row >>> PAGE_SHIFT][getIndex(row, column)];
    }

    void set(int row, int column, long value) {
        pages[row >>> PAGE_SHIFT][getIndex(row, column)] = value;
    }

    long getParent(int row) {
        return get(row, PARENT);
    }

    byte[] getName(int row) {
        return names.getBytes(get(row, NAME));
    }

    /** Writes the name as {@link ByteWriter#writeString} would. */
    void writeName(int row, ByteWriter writer) {
        writer.writeUnsigned(ByteArena.getLength(get(row, NAME)));
        names.copyTo(get(row, NAME), writer);
    }

    long getAllocatedBytes() {
        return ((long) rowCount * stride + slots.length) * Long.BYTES + names.getAllocatedBytes();
    }

    private int getIndex(int row, int column) {
        return (row & (PAGE_ROWS - 1)) * stride + column - PARENT;
    }

    private int findSlot(int hash, long parent, byte[] name) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int row = (int) slots[slot] - 1;
            if ((int) (slots[slot] >>> Integer.SIZE) == hash
                    && getParent(row) == parent
                    && names.contentEquals(get(row, NAME), name, name.length)) {
                break;
            }
        }
        return slot;
    }

    private int addRow() {
        int page = rowCount >>> PAGE_SHIFT;
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, page + 1);
            pages[page] = new long[PAGE_ROWS * stride];
        } else if (getIndex(rowCount, PARENT) == pages[page].length) {
            pages[page] = Arrays.copyOf(pages[page], 2 * pages[page].length);
        }
        return rowCount++;
    }

    private void growSlots() {
        long[] grown = new long[2 * slots.length];
        int mask = grown.length - 1;
        for (long entry : slots) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (grown[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                grown[slot] = entry;
            }
        }
        slots = grown;
    }

    private static int computeHash(long term) {
        return (int) HashCommon.mix(term);
    }
}
