package dev.untaint.model.spill;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Divides a {@link SpillFile} into small buffers, so that it needs few mappings. Nothing is reused. Thread-safe. */
public final class SpillArena {
    private static final int MIN_EXTENT_BYTES = 4 << 10;
    private static final int MAX_EXTENT_BYTES = 16 << 20;

    private final SpillFile file;
    private ByteBuffer extent = ByteBuffer.allocate(0);
    private int usedBytes;
    private long fileBytes;

    public SpillArena(SpillFile file) {
        this.file = file;
    }

    /** Like {@link SpillFile#allocate}. The result is little-endian, and aligned for longs. */
    public synchronized ByteBuffer allocate(int byteCount) {
        if (byteCount > extent.capacity() - usedBytes) {
            extent = file.allocate(Math.max(byteCount, Math.clamp(fileBytes, MIN_EXTENT_BYTES, MAX_EXTENT_BYTES)));
            fileBytes += extent.capacity();
            usedBytes = 0;
        }
        ByteBuffer buffer = extent.slice(usedBytes, byteCount).order(ByteOrder.LITTLE_ENDIAN);
        usedBytes += Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
        return buffer;
    }

    public synchronized long getFileBytes() {
        return fileBytes;
    }

    /** See {@link SpillFile#delete}. */
    public void deleteFile() {
        file.delete();
    }
}
