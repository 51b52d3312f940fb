package dev.untaint.storage;

/**
 * The layout of one index within a run. Its four parts follow each other from {@code position}.
 *
 * <pre>
 * filter       64-bit words of a Bloom filter, 4 bits of one word per key; words are in key order
 * radix table  per slot, and once more: the first block whose first key has that slot or a later one (4 bytes)
 * block table  per block: its first key (8) and its position (8); then 0 and the end of the last block
 * blocks       16 postings each, see {@link BlockCursor}
 * </pre>
 *
 * @param slotShift a key's slot is its distance from {@code minKey}, shifted right by this
 */
record SectionHeader(
        long position, long postingCount, long keyCount, long minKey, long maxKey, long filterWords, int slotShift) {
    static final int BLOCK_POSTINGS = 16;
    static final int BLOCK_ENTRY_BYTES = 16;

    private static final int FILTER_BITS_PER_KEY = 10;
    private static final long FILTER_MULTIPLIER = 0x9E3779B97F4A7C15L;

    static SectionHeader create(long position, IndexType type, SortedPostings input) {
        long filterWords = type.isHashed() ? Math.ceilDiv(input.maxKeyCount() * FILTER_BITS_PER_KEY, Long.SIZE) : 0;
        int slotBits = Math.max(1, countBits(input.postingCount() / BLOCK_POSTINGS) - 1);
        int slotShift = Math.max(0, countBits(input.maxKey() - input.minKey()) - slotBits);
        return new SectionHeader(
                position, input.postingCount(), 0, input.minKey(), input.maxKey(), filterWords, slotShift);
    }

    static long alignToLong(long position) {
        return Math.ceilDiv(position, Long.BYTES) * Long.BYTES;
    }

    static long getFilterMask(long key) {
        long hash = key * FILTER_MULTIPLIER;
        return 1L << (hash >>> 58) | 1L << (hash >>> 52) | 1L << (hash >>> 46) | 1L << (hash >>> 40);
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    SectionHeader withKeyCount(long count) {
        return new SectionHeader(position, postingCount, count, minKey, maxKey, filterWords, slotShift);
    }

    long getFilterWord(long key) {
        return Math.unsignedMultiplyHigh(key << (Long.SIZE - IndexType.HASH_BITS), filterWords);
    }

    long getSlot(long key) {
        return (key - minKey) >>> slotShift;
    }

    long getSlotCount() {
        return postingCount == 0 ? 0 : getSlot(maxKey) + 1;
    }

    int getBlockCount() {
        return Math.toIntExact(Math.ceilDiv(postingCount, BLOCK_POSTINGS));
    }

    long getRadixTablePosition() {
        return position + filterWords * Long.BYTES;
    }

    long getBlockTablePosition() {
        return alignToLong(getRadixTablePosition() + (getSlotCount() + 1) * Integer.BYTES);
    }

    long getBlocksPosition() {
        return getBlockTablePosition() + (getBlockCount() + 1L) * BLOCK_ENTRY_BYTES;
    }
}
