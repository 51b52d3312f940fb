package dev.untaint.analysis.trace.collection;

import java.util.Arrays;

/** A growable array of longs, which start as zeros. While it does not grow, threads may write distinct elements. */
public final class PagedLongs {
    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_LONGS = 1 << PAGE_SHIFT;
    private static final int MIN_LONGS = 16;

    private final PageAllocator allocator;
    private Page[] pages = new Page[1];
    private long capacity;
    private long heapBytes;

    public PagedLongs(PageAllocator allocator) {
        this.allocator = allocator;
    }

    public long getCapacity() {
        return capacity;
    }

    public long get(long index) {
        return pages[(int) (index >>> PAGE_SHIFT)].getLong((int) index & (PAGE_LONGS - 1));
    }

    public void set(long index, long value) {
        pages[(int) (index >>> PAGE_SHIFT)].setLong((int) index & (PAGE_LONGS - 1), value);
    }

    public void ensureCapacity(long minCapacity) {
        while (capacity < minCapacity) {
            grow(minCapacity);
        }
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    private void grow(long minCapacity) {
        int pageIndex = (int) (capacity >>> PAGE_SHIFT);
        int longCount = Math.clamp(2 * Long.highestOneBit(minCapacity - 1), MIN_LONGS, PAGE_LONGS);
        Page page = allocator.allocate(longCount * Long.BYTES);
        if (pageIndex == 0) {
            for (int index = 0; index < capacity; index++) {
                page.setLong(index, get(index));
            }
            heapBytes = 0;
            capacity = 0;
        } else if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        pages[pageIndex] = page;
        heapBytes += page.getHeapBytes();
        capacity += longCount;
    }
}
