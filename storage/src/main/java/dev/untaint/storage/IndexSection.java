package dev.untaint.storage;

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
        long position = getBlockPosition(block);
        int length = (int) (getBlockPosition(block + 1) - position);
        file.copyTo(position, target, 0, length);
        return length;
    }

    /** Returns false only if the section lacks {@code key}. */
    boolean mayContain(long key) {
        if (key < header.minKey() || key > header.maxKey()) {
            return false;
        }
        long mask = SectionHeader.getFilterMask(key);
        return header.filterWords() == 0 || (file.getLong(getFilterPosition(key)) & mask) == mask;
    }

    /**
     * Moves {@code cursor} to the first posting that is not before ({@code key}, {@code minPosting}), or returns false
     * if there is none. {@code key} lies within the section's range of keys.
     */
    boolean seek(BlockCursor cursor, long key, long minPosting) {
        cursor.reset(this, findBlock(cursor, key, minPosting));
        while (cursor.next()) {
            if (cursor.getKey() > key || (cursor.getKey() == key && cursor.getPosting() >= minPosting)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the last block that starts before ({@code key}, {@code minPosting}), or else the first block. */
    private int findBlock(BlockCursor cursor, long key, long minPosting) {
        long slotPosition = getSlotPosition(key);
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
        return Math.max(0, low - 1);
    }

    private long getFilterPosition(long key) {
        return header.position() + header.getFilterWord(key) * Long.BYTES;
    }

    private long getSlotPosition(long key) {
        return header.getRadixTablePosition() + header.getSlot(key) * Integer.BYTES;
    }

    private long getBlockPosition(int block) {
        return file.getLong(getEntryPosition(block) + Long.BYTES);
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
