package dev.untaint.storage;

import dev.untaint.model.id.IdCodec;
import dev.untaint.model.record.RecordTemplate;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The rows of a range of request ids within a run, in the order of (id, offset). The rows of an id may continue in the
 * next block or partition. The four parts follow each other from {@code position}, to which their positions refer.
 *
 * <pre>
 * blocks          rows: | {@link IdCodec request id} | offset | template index | values |
 * templates       | stream id | its rows' least position | the {@link RecordTemplate}'s template |
 * template table  aligned: the position of each template, and the end of the last (4 bytes each)
 * directory       aligned, per block: | last id (8) | position (4) | length (4) | Bloom filter of its ids (16) |
 * </pre>
 *
 * <p>A row's id and offset are differences from those of the previous row of its block, or else from {@code firstId}
 * and {@code firstOffset}.
 */
record WritePartition(
        long firstId,
        long lastId,
        long firstOffset,
        long position,
        int blockBytes,
        int blockCount,
        int templateBytes,
        int templateCount) {
    static final int ENTRY_WORDS = 4;
    static final int LAST_ID_WORD = 0;
    static final int RANGE_WORD = 1;

    private static final int FIRST_FILTER_WORD = 2;

    static long computeHash(long requestId) {
        return HashCommon.mix(requestId);
    }

    static int getFilterWord(long hash) {
        return FIRST_FILTER_WORD + ((int) hash & 1);
    }

    long getTablePosition(int templateIndex) {
        return SectionHeader.alignToLong(position + blockBytes + templateBytes) + (long) templateIndex * Integer.BYTES;
    }

    long getDirectoryPosition() {
        return SectionHeader.alignToLong(getTablePosition(templateCount + 1));
    }

    long getEndPosition() {
        return getDirectoryPosition() + (long) blockCount * ENTRY_WORDS * Long.BYTES;
    }

    /** Returns the block that would have {@code requestId} if the ids were evenly spaced. */
    int estimateBlock(long requestId) {
        double fraction = ((double) requestId - firstId) / ((double) lastId - firstId + 1);
        return Math.clamp((long) (fraction * blockCount), 0, blockCount - 1);
    }
}
