package dev.untaint.analysis.trace.collection;

import dev.untaint.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A hash table from a parent and a name to a row of longs, in primitive arrays only. Rows are numbered from 0, start as
 * zeros and are never removed. While no row is added, several threads may read, and may write distinct rows.
 */
public final class NameTable {
    public static final int NOT_FOUND = -1;

    private static final int INITIAL_ROWS = 8;
    /** A smaller table stays in the processor's cache. */
    private static final int MIN_PREFETCHED_ROWS = 64;

    private static final int MAX_PREFETCHED_TERMS = 512;
    private static final int PARENT = -2;
    private static final int NAME = -1;

    public interface RowVisitor {
        void visit(int termIndex, int row);
    }

    /** The sum of what was loaded as a prefetch. Storing it keeps the compiler from removing the loads. */
    long touchedSum;

    private final int stride;
    private final PageAllocator allocator;
    private final ByteArena names;
    private final PagedLongs cells;
    /** Each slot holds a 32-bit hash and the row number plus 1, so a probe and a resize read no row. */
    private PagedLongs slots;

    private int mask = 2 * INITIAL_ROWS - 1;

    private int rowCount;

    public NameTable(int columnCount) {
        this(columnCount, PageAllocator.HEAP);
    }

    public NameTable(int columnCount, PageAllocator allocator) {
        this.allocator = allocator;
        stride = columnCount - PARENT;
        names = new ByteArena(allocator);
        cells = new PagedLongs(allocator);
        slots = new PagedLongs(allocator);
        slots.ensureCapacity(mask + 1L);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the row or {@link #NOT_FOUND}. {@code term} is a hash of {@code parent} and {@code name}. */
    public int find(long term, long parent, byte[] name) {
        return (int) slots.get(findSlot(computeHash(term), parent, name)) - 1;
    }

    public int findOrAdd(long term, long parent, byte[] name) {
        int hash = computeHash(term);
        int slot = findSlot(hash, parent, name);
        if (slots.get(slot) != 0) {
            return (int) slots.get(slot) - 1;
        }
        int row = addRow();
        set(row, PARENT, parent);
        set(row, NAME, names.add(name, name.length));
        slots.set(slot, (long) hash << Integer.SIZE | (row + 1));
        if (rowCount > (mask + 1) / 4 * 3) {
            growSlots();
        }
        return row;
    }

    /** Visits each row whose hash is that of one of {@code terms}, in their order. It compares no names. */
    public void visitRows(LongArrayList terms, RowVisitor visitor) {
        prefetchRows(terms);
        for (int index = 0; index < terms.size(); index++) {
            int hash = computeHash(terms.getLong(index));
            for (int slot = findHash(hash, hash & mask);
                    slots.get(slot) != 0;
                    slot = findHash(hash, (slot + 1) & mask)) {
                visitor.visit(index, (int) slots.get(slot) - 1);
            }
        }
    }

    /**
     * Loads the slots, rows and names that lookups of {@code terms} will read. Each loop does one of these dependent
     * loads for all terms, so that the cache misses overlap.
     */
    public void prefetch(LongArrayList terms) {
        for (int row : prefetchRows(terms)) {
            touchedSum += names.touchByte(get(row, NAME));
        }
    }

    /** Returns the rows that it has loaded. */
    private int[] prefetchRows(LongArrayList terms) {
        int[] rows = new int[rowCount < MIN_PREFETCHED_ROWS ? 0 : Math.min(terms.size(), MAX_PREFETCHED_TERMS)];
        for (int index = 0; index < rows.length; index++) {
            touchedSum += slots.get(computeHash(terms.getLong(index)) & mask);
        }
        for (int index = 0; index < rows.length; index++) {
            int hash = computeHash(terms.getLong(index));
            rows[index] = Math.max(0, (int) slots.get(findHash(hash, hash & mask)) - 1);
        }
        for (int row : rows) {
            touchedSum += get(row, PARENT) + get(row, PARENT + stride - 1);
        }
        return rows;
    }

    public long get(int row, int column) {
        return cells.get(getIndex(row, column));
    }

    public void set(int row, int column, long value) {
        cells.set(getIndex(row, column), value);
    }

    public long getParent(int row) {
        return get(row, PARENT);
    }

    public byte[] getName(int row) {
        return names.getBytes(get(row, NAME));
    }

    /** Writes the name as {@link ByteWriter#writeString} would. */
    public void writeName(int row, ByteWriter writer) {
        writer.writeUnsigned(ByteArena.getLength(get(row, NAME)));
        names.copyTo(get(row, NAME), writer);
    }

    public long getAllocatedBytes() {
        return cells.getHeapBytes() + slots.getHeapBytes() + names.getAllocatedBytes();
    }

    private long getIndex(int row, int column) {
        return (long) row * stride + column - PARENT;
    }

    private int findSlot(int hash, long parent, byte[] name) {
        int slot = findHash(hash, hash & mask);
        for (; slots.get(slot) != 0; slot = findHash(hash, (slot + 1) & mask)) {
            int row = (int) slots.get(slot) - 1;
            if (getParent(row) == parent && names.contentEquals(get(row, NAME), name, name.length)) {
                break;
            }
        }
        return slot;
    }

    /** Returns the first slot from {@code fromSlot} that is empty or has {@code hash}. */
    private int findHash(int hash, int fromSlot) {
        int slot = fromSlot;
        while (slots.get(slot) != 0 && (int) (slots.get(slot) >>> Integer.SIZE) != hash) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private int addRow() {
        cells.ensureCapacity((rowCount + 1L) * stride);
        return rowCount++;
    }

    private void growSlots() {
        PagedLongs grown = new PagedLongs(allocator);
        int oldMask = mask;
        mask = 2 * mask + 1;
        grown.ensureCapacity(mask + 1L);
        for (int oldSlot = 0; oldSlot <= oldMask; oldSlot++) {
            long entry = slots.get(oldSlot);
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (grown.get(slot) != 0) {
                    slot = (slot + 1) & mask;
                }
                grown.set(slot, entry);
            }
        }
        slots = grown;
    }

    private static int computeHash(long term) {
        return (int) HashCommon.mix(term);
    }
}
