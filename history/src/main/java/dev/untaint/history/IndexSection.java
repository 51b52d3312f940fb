package dev.untaint.history;

/** Searches one index of a run, which has the layout of {@link SectionHeader}. Thread-safe. */
final class IndexSection {
    private final MappedFile file;
    private final SectionHeader header;
    private final long basePosting;
    private final long blockTablePosition;
    private final int blockCount;

    IndexSection(MappedFile file, SectionHeader header, long startOffset) {
        this.file = file;
        this.header = header;
        this.basePosting = startOffset << 1;
        this.blockTablePosition = header.getBlockTablePosition();
        this.blockCount = header.getBlockCount();
    }

    SectionHeader getHeader() {
        return header;
    }

    long getBasePosting() {
        return basePosting;
    }

    int getBlockCount() {
        return blockCount;
    }

    long getFirstKey(int block) {
        return file.getLong(getEntryPosition(block));
    }

    /** Returns the block's length. */
    int copyBlock(int block, byte[] target) {
        long position = file.getLong(getEntryPosition(block) + Long.BYTES);
        int length = (int) (file.getLong(getEntryPosition(block + 1) + Long.BYTES) - position);
        file.copyTo(position, target, 0, length);
        return length;
    }

    /** Returns false only if the section lacks {@code key}. */
    boolean mayContain(long key) {
        if (key < header.minKey() || key > header.maxKey()) {
            return false;
        }
        long mask = SectionHeader.getFilterMask(key);
        return header.filterWords() == 0
                || (file.getLong(header.position() + header.getFilterWord(key) * Long.BYTES) & mask) == mask;
    }

    /**
     * Moves {@code cursor} to the first posting that is not before ({@code key}, {@code minPosting}), or returns false
     * if there is none. {@code key} lies within the section's range of keys.
     */
    boolean seek(BlockCursor cursor, long key, long minPosting) {
        long slotPosition = header.getRadixTablePosition() + header.getSlot(key) * Integer.BYTES;
        int low = file.getInt(slotPosition);
        int high = file.getInt(slotPosition + Integer.BYTES);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (startsBefore(cursor, middle, key, minPosting)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        cursor.reset(this, Math.max(0, low - 1));
        while (cursor.next()) {
            if (cursor.getKey() > key || (cursor.getKey() == key && cursor.getPosting() >= minPosting)) {
                return true;
            }
        }
        return false;
    }

    private boolean startsBefore(BlockCursor cursor, int block, long key, long minPosting) {
        long firstKey = getFirstKey(block);
        if (firstKey != key || minPosting <= basePosting) {
            return firstKey < key;
        }
        cursor.reset(this, block);
        return cursor.next() && cursor.getPosting() < minPosting;
    }

    private long getEntryPosition(int block) {
        return blockTablePosition + (long) block * SectionHeader.BLOCK_ENTRY_BYTES;
    }
}
