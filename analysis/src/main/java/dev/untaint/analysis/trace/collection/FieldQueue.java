package dev.untaint.analysis.trace.collection;

/** The fields that wait for a fold, each once, in order of offset. Not thread-safe. */
public final class FieldQueue {
    public static final long EMPTY = Long.MAX_VALUE;

    /** By row: {@link #EMPTY} minus its offset, which is 0 if it is not queued. */
    private final PagedLongs priorities;

    /** A binary heap of offsets and rows. An entry that is obsolete is dropped when it reaches the top. */
    private final PagedLongs entries;

    private int size;

    public FieldQueue(PageAllocator allocator) {
        priorities = new PagedLongs(allocator);
        entries = new PagedLongs(allocator);
    }

    public boolean contains(int row) {
        return getQueuedOffset(row) != EMPTY;
    }

    /** Queues {@code row}, unless it is queued at or before {@code offset}. */
    public void add(int row, long offset) {
        if (offset >= getQueuedOffset(row)) {
            return;
        }
        priorities.ensureCapacity(row + 1L);
        priorities.set(row, EMPTY - offset);
        int index = size++;
        entries.ensureCapacity(2L * size);
        for (; index > 0 && getOffset((index - 1) / 2) > offset; index = (index - 1) / 2) {
            moveEntry((index - 1) / 2, index);
        }
        setEntry(index, offset, row);
    }

    /** Includes obsolete entries. */
    public int getEntryCount() {
        return size;
    }

    public long getFirstOffset() {
        return size == 0 ? EMPTY : getOffset(0);
    }

    /** Requires a field. */
    public int getFirstRow() {
        return getRow(0);
    }

    /** Removes the field with the first offset, and returns its row. */
    public int removeFirst() {
        int row = getRow(0);
        priorities.set(row, 0);
        while (size > 0 && getQueuedOffset(getRow(0)) != getOffset(0)) {
            removeTop();
        }
        return row;
    }

    public long getAllocatedBytes() {
        return priorities.getHeapBytes() + entries.getHeapBytes();
    }

    private void removeTop() {
        size--;
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            child += child + 1 < size && getOffset(child + 1) < getOffset(child) ? 1 : 0;
            if (getOffset(child) >= getOffset(size)) {
                break;
            }
            moveEntry(child, index);
            index = child;
        }
        moveEntry(size, index);
    }

    private long getQueuedOffset(int row) {
        return row < priorities.getCapacity() ? EMPTY - priorities.get(row) : EMPTY;
    }

    private long getOffset(int index) {
        return entries.get(2L * index);
    }

    private int getRow(int index) {
        return (int) entries.get(2L * index + 1);
    }

    private void setEntry(int index, long offset, int row) {
        entries.set(2L * index, offset);
        entries.set(2L * index + 1, row);
    }

    private void moveEntry(int from, int to) {
        setEntry(to, getOffset(from), getRow(from));
    }
}
