package dev.untaint.analysis.trace.collection;

/** A FIFO queue of row numbers. It reuses its space whenever it has become empty. Not thread-safe. */
public final class RowQueue {
    private final PagedLongs rows;
    private long start;
    private long end;

    public RowQueue(PageAllocator allocator) {
        rows = new PagedLongs(allocator);
    }

    public boolean isEmpty() {
        return start == end;
    }

    public int size() {
        return (int) (end - start);
    }

    public void enqueue(int row) {
        if (isEmpty()) {
            clear();
        }
        rows.ensureCapacity(end + 1);
        rows.set(end++, row);
    }

    /** Requires an element. */
    public int dequeue() {
        return (int) rows.get(start++);
    }

    public void clear() {
        start = 0;
        end = 0;
    }

    public long getHeapBytes() {
        return rows.getHeapBytes();
    }
}
