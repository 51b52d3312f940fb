package dev.untaint.storage;

import dev.untaint.analysis.history.ExtentCache;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Keeps the compressed pages of <b>extents</b>, which are aligned ranges of offsets, direct-mapped. One {@link
 * DirectReads direct read} of an extent costs as much as two page faults: see journal/replay-scale.md. Thread-safe.
 */
final class SegmentExtentCache implements ExtentCache {
    /** Has no capacity. */
    static final SegmentExtentCache EMPTY = new SegmentExtentCache(0);

    static final int EXTENT_BYTES = 1 << 20;

    /** An extent is read at this miss, so that scattered reads neither load nor evict one. */
    private static final int MIN_MISS_COUNT = 3;

    private static final int BUFFER_ALIGNMENT_BYTES = 32 << 10;

    /** Its monitor guards it. An extent's id is that of its first page, or 0. */
    private static final class Slot {
        long extentId;
        long missedExtentId;
        int missCount;

        /** Empty if the page cache has the extent, or if it cannot be read directly. */
        RangeCache.Range range = RangeCache.Range.EMPTY;

        byte[] buffer = new byte[0];
    }

    private final Slot[] slots;
    private final AtomicLong allocatedBytes = new AtomicLong();

    SegmentExtentCache(long capacityBytes) {
        slots = Stream.generate(Slot::new)
                .limit(capacityBytes / (EXTENT_BYTES + BUFFER_ALIGNMENT_BYTES))
                .toArray(Slot[]::new);
    }

    @Override
    public long getAllocatedBytes() {
        return allocatedBytes.get();
    }

    /** Copies the compressed page with {@code offset} to {@code target}, and returns its length. */
    int copyPage(CompressedFrames frames, long offset, byte[] target) {
        if (slots.length > 0) {
            Slot slot = slots[(int) (offset / EXTENT_BYTES % slots.length)];
            synchronized (slot) {
                if (tryLoad(slot, frames, offset & -EXTENT_BYTES)) {
                    return frames.copyCompressedPage(offset, target, slot.range);
                }
            }
        }
        return frames.copyCompressedPage(offset, target, RangeCache.Range.EMPTY);
    }

    /** Counts a read, and returns whether {@code slot} has a copy of the extent. */
    private boolean tryLoad(Slot slot, CompressedFrames frames, long extentOffset) {
        long extentId = frames.getPageId(extentOffset);
        if (slot.extentId != extentId) {
            slot.missCount = slot.missedExtentId == extentId ? slot.missCount + 1 : 1;
            slot.missedExtentId = extentId;
            if (slot.missCount < MIN_MISS_COUNT) {
                return false;
            }
            slot.extentId = 0;
            slot.missedExtentId = 0;
            slot.range = frames.readUncached(
                    extentOffset, extentOffset + EXTENT_BYTES, byteCount -> growBuffer(slot, byteCount));
            slot.extentId = extentId;
        }
        return slot.range.limit() > 0;
    }

    private byte[] growBuffer(Slot slot, int byteCount) {
        if (slot.buffer.length < byteCount) {
            int length = Math.ceilDiv(byteCount, BUFFER_ALIGNMENT_BYTES) * BUFFER_ALIGNMENT_BYTES;
            allocatedBytes.addAndGet((long) length - slot.buffer.length);
            slot.buffer = new byte[length];
        }
        return slot.buffer;
    }
}
