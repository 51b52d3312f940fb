package dev.untaint.history;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the blocks of an {@link IndexSection}. Reusable, and not thread-safe.
 *
 * <pre>
 * same key as the posting before:   LEB128 of (posting difference * 2)
 * another key:                      LEB128 of (zigzag(posting difference) * 2 + 1), LEB128 of the key difference
 * </pre>
 *
 * A block starts from its key in the block table, and from the run's start offset.
 */
final class BlockCursor implements PostingCursor {
    private static final int MAX_POSTING_BYTES = 20;

    private final byte[] buffer = new byte[SectionHeader.BLOCK_POSTINGS * MAX_POSTING_BYTES];
    private final ByteReader reader = new ByteReader(buffer, 0, 0);
    private @Nullable IndexSection section;
    private int nextBlock;
    private long key;
    private long posting;

    static void writePosting(ByteWriter writer, long keyDifference, long postingDifference) {
        if (keyDifference == 0) {
            writer.writeUnsigned(postingDifference << 1);
        } else {
            writer.writeUnsigned((postingDifference << 1 ^ postingDifference >> 63) << 1 | 1);
            writer.writeUnsigned(keyDifference);
        }
    }

    /** Moves before the first posting of {@code block}. */
    void reset(IndexSection newSection, int block) {
        section = newSection;
        nextBlock = block;
        reader.reset(buffer, 0, 0);
    }

    @Override
    public boolean next() {
        if (!reader.hasRemaining() && !loadNextBlock()) {
            return false;
        }
        long head = reader.readUnsigned();
        long difference = head >>> 1;
        if ((head & 1) == 0) {
            posting += difference;
        } else {
            posting += difference >>> 1 ^ -(difference & 1);
            key += reader.readUnsigned();
        }
        return true;
    }

    @Override
    public long getKey() {
        return key;
    }

    @Override
    public long getPosting() {
        return posting;
    }

    private boolean loadNextBlock() {
        IndexSection source = section;
        if (source == null || nextBlock >= source.getBlockCount()) {
            return false;
        }
        key = source.getFirstKey(nextBlock);
        posting = source.getBasePosting();
        reader.reset(buffer, 0, source.copyBlock(nextBlock++, buffer));
        return true;
    }
}
