package dev.untaint.history;

import java.util.Arrays;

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

    /**
     * Passes the postings of the sorted {@code keys} to {@code lookup}. It first finds and prefetches the blocks of
     * many keys, so that their cache misses overlap, and then decodes each of those blocks once.
     */
    void findPostings(long[] keys, Lookup lookup) {
        int maxIndex = Arrays.binarySearch(keys, header.maxKey());
        int toIndex = maxIndex < 0 ? ~maxIndex : maxIndex + 1;
        int minIndex = Arrays.binarySearch(keys, header.minKey());
        int[] blocks = lookup.blocks;
        for (int start = minIndex < 0 ? ~minIndex : minIndex; start < toIndex; start += blocks.length) {
            int count = Math.min(blocks.length, toIndex - start);
            prefetchBlocks(keys, start, count, lookup);
            joinBlocks(keys, start, count, lookup);
        }
    }

    /** Finds the first block of each of some keys, stores it in {@code lookup.blocks} and loads both of its ends. */
    private void prefetchBlocks(long[] keys, int start, int count, Lookup lookup) {
        int[] blocks = lookup.blocks;
        int sum = 0;
        for (int index = 0; index < count; index++) {
            long position = getSlotPosition(keys[start + index]);
            sum += file.touchBytes(position, position);
        }
        for (int index = 0; index < count; index++) {
            blocks[index] = file.getInt(getSlotPosition(keys[start + index]));
        }
        for (int index = 0; index < count; index++) {
            sum += file.touchBytes(
                    getEntryPosition(Math.max(0, blocks[index] - 1)),
                    getEntryPosition(Math.min(blockCount, blocks[index] + 2)));
        }
        for (int index = 0; index < count; index++) {
            blocks[index] = findBlock(lookup.cursor, keys[start + index], 0);
        }
        for (int index = 0; index < count; index++) {
            sum += file.touchBytes(getBlockPosition(blocks[index]), getBlockPosition(blocks[index] + 1) - 1);
        }
        lookup.touchedSum += sum;
    }

    private void joinBlocks(long[] keys, int start, int count, Lookup lookup) {
        BlockCursor cursor = lookup.cursor;
        boolean more = true;
        for (int index = 0; index < count && more; index++) {
            long key = keys[start + index];
            if (index == 0 || lookup.blocks[index] > cursor.getBlock()) {
                cursor.reset(this, lookup.blocks[index]);
                more = cursor.next();
            }
            lookup.key = key;
            for (; more && cursor.getKey() <= key; more = cursor.next()) {
                if (cursor.getKey() == key) {
                    lookup.addPosting(cursor.getPosting());
                }
            }
        }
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
