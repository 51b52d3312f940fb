package dev.untaint.core.trace.collection;

import dev.untaint.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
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

    private final List<byte[]> pages = new ArrayList<>();
    private int usedBytes;
    private long allocatedBytes;

    /** Copies the first {@code length} bytes, and returns their address: page number, position and length. */
    public long add(byte[] bytes, int length) {
        if (pages.isEmpty() || length >= pages.getLast().length - usedBytes) {
            int pageBytes = Math.max(length, Math.clamp(allocatedBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
            pages.add(new byte[pageBytes]);
            allocatedBytes += pageBytes;
            usedBytes = 0;
        }
        System.arraycopy(bytes, 0, pages.getLast(), usedBytes, length);
        long address = ((long) pages.size() << POSITION_BITS | usedBytes) << LENGTH_BITS | length;
        usedBytes += length;
        return address;
    }

    /** Like {@link #add}, but reuses the space at {@code address}, which may be {@link #NONE}, if that suffices. */
    public long replace(long address, byte[] bytes, int length) {
        if (address == NONE || length > getLength(address)) {
            return add(bytes, length);
        }
        System.arraycopy(bytes, 0, getPage(address), getPosition(address), length);
        return address - getLength(address) + length;
    }

    public boolean contentEquals(long address, byte[] bytes, int length) {
        int position = getPosition(address);
        return Arrays.equals(getPage(address), position, position + getLength(address), bytes, 0, length);
    }

    /** Returns a byte at or near {@code address}. Its only use is to load a cache line. */
    int touchByte(long address) {
        byte[] page = getPage(address);
        return page[Math.min(getPosition(address), page.length - 1)];
    }

    public byte[] getBytes(long address) {
        int position = getPosition(address);
        return Arrays.copyOfRange(getPage(address), position, position + getLength(address));
    }

    public void copyTo(long address, ByteWriter writer) {
        writer.writeRaw(getPage(address), getPosition(address), getLength(address));
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    static int getLength(long address) {
        return (int) address & ((1 << LENGTH_BITS) - 1);
    }

    private byte[] getPage(long address) {
        return pages.get((int) (address >>> (LENGTH_BITS + POSITION_BITS)) - 1);
    }

    private static int getPosition(long address) {
        return (int) (address >>> LENGTH_BITS) & ((1 << POSITION_BITS) - 1);
    }
}
