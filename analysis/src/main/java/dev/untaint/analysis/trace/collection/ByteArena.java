package dev.untaint.analysis.trace.collection;

import dev.untaint.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Byte strings in shared pages, so that millions of them are a few objects for the collector. Nothing is freed. Several
 * threads may read while none writes.
 */
public final class ByteArena {
    /** No byte string has this address. */
    public static final long NONE = 0;

    private static final int MIN_PAGE_BYTES = 256;
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int LENGTH_BITS = 26;
    private static final int POSITION_BITS = 18;

    private final PageAllocator allocator;
    private final List<Page> pages = new ArrayList<>();
    private int usedBytes;
    private long totalBytes;
    private long heapBytes;

    public ByteArena(PageAllocator allocator) {
        this.allocator = allocator;
    }

    /** Copies the first {@code length} bytes, and returns their address: page number, position and length. */
    public long add(byte[] bytes, int length) {
        if (pages.isEmpty() || length >= pages.getLast().getByteCount() - usedBytes) {
            int pageBytes = Math.max(length, Math.clamp(totalBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
            pages.add(allocator.allocate(pageBytes));
            totalBytes += pageBytes;
            heapBytes += pages.getLast().getHeapBytes();
            usedBytes = 0;
        }
        pages.getLast().setBytes(usedBytes, bytes, length);
        long address = ((long) pages.size() << POSITION_BITS | usedBytes) << LENGTH_BITS | length;
        usedBytes += length;
        return address;
    }

    /** Like {@link #add}, but reuses the space at {@code address}, which may be {@link #NONE}, if that suffices. */
    public long replace(long address, byte[] bytes, int length) {
        if (address == NONE || length > getLength(address)) {
            return add(bytes, length);
        }
        getPage(address).setBytes(getPosition(address), bytes, length);
        return address - getLength(address) + length;
    }

    public boolean contentEquals(long address, byte[] bytes, int length) {
        return getLength(address) == length && getPage(address).contentEquals(getPosition(address), bytes, length);
    }

    /** Returns a byte at or near {@code address}. Its only use is to load a cache line. */
    int touchByte(long address) {
        Page page = getPage(address);
        return page.getByte(Math.min(getPosition(address), page.getByteCount() - 1));
    }

    public byte[] getBytes(long address) {
        return getPage(address).getBytes(getPosition(address), getLength(address));
    }

    public void copyTo(long address, ByteWriter writer) {
        getPage(address).copyTo(getPosition(address), getLength(address), writer);
    }

    public long getAllocatedBytes() {
        return heapBytes;
    }

    static int getLength(long address) {
        return (int) address & ((1 << LENGTH_BITS) - 1);
    }

    private Page getPage(long address) {
        return pages.get((int) (address >>> (LENGTH_BITS + POSITION_BITS)) - 1);
    }

    private static int getPosition(long address) {
        return (int) (address >>> LENGTH_BITS) & ((1 << POSITION_BITS) - 1);
    }
}
