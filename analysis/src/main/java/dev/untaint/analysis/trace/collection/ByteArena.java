package dev.untaint.analysis.trace.collection;

import dev.untaint.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings in shared pages, so that millions of them are a few objects for the collector. No page is freed.
 * Several threads may read while none writes.
 */
public final class ByteArena {
    /** No byte string has this address. */
    public static final long NONE = 0;

    private static final int MIN_PAGE_BYTES = 256;
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int LENGTH_BITS = 26;
    private static final int POSITION_BITS = 18;
    private static final int CAPACITIES_PER_DOUBLING = 4;

    private final PageAllocator allocator;
    private final List<Page> pages = new ArrayList<>();

    /** The head of the list of free slots, by capacity. A free slot starts with the address of the next. */
    private @Nullable Int2LongOpenHashMap freeSlots;

    private int usedBytes;
    private long totalBytes;
    private long heapBytes;

    public ByteArena(PageAllocator allocator) {
        this.allocator = allocator;
    }

    /** Copies the first {@code length} bytes, and returns their address: page number, position and length. */
    public long add(byte[] bytes, int length) {
        return writeBytes(allocateSlot(length), bytes, length);
    }

    private long allocateSlot(int capacity) {
        if (pages.isEmpty() || capacity >= pages.getLast().getByteCount() - usedBytes) {
            int pageBytes = Math.max(capacity, Math.clamp(totalBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
            pages.add(allocator.allocate(pageBytes));
            totalBytes += pageBytes;
            heapBytes += pages.getLast().getHeapBytes();
            usedBytes = 0;
        }
        long address = ((long) pages.size() << POSITION_BITS | usedBytes) << LENGTH_BITS;
        usedBytes += capacity;
        return address;
    }

    /**
     * Like {@link #add}, but frees {@code address} for reuse. That must be {@link #NONE} or a result of this method,
     * since only those have the capacity that their length implies.
     */
    public long replace(long address, byte[] bytes, int length) {
        int capacity = computeCapacity(length);
        if (address != NONE && computeCapacity(getLength(address)) == capacity) {
            return writeBytes(address, bytes, length);
        }
        long slot = freeSlots == null ? NONE : freeSlots.get(capacity);
        if (freeSlots == null || slot == NONE) {
            slot = allocateSlot(capacity);
        } else {
            freeSlots.put(
                    capacity,
                    ByteBuffer.wrap(getPage(slot).getBytes(getPosition(slot), Long.BYTES))
                            .getLong());
        }
        if (address != NONE) {
            freeSlot(address);
        }
        return writeBytes(slot, bytes, length);
    }

    private void freeSlot(long address) {
        freeSlots = freeSlots == null ? new Int2LongOpenHashMap() : freeSlots;
        long next = freeSlots.put(computeCapacity(getLength(address)), address);
        writeBytes(address, ByteBuffer.allocate(Long.BYTES).putLong(next).array(), Long.BYTES);
    }

    /** Rounds {@code length} up, so that strings of similar lengths can use each other's slots. */
    private static int computeCapacity(int length) {
        int minBytes = Math.max(length, Long.BYTES);
        int stepBytes = Integer.highestOneBit(minBytes) / CAPACITIES_PER_DOUBLING;
        return Math.ceilDiv(minBytes, stepBytes) * stepBytes;
    }

    private long writeBytes(long address, byte[] bytes, int length) {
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
