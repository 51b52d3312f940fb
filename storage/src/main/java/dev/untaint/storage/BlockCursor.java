package dev.untaint.storage;

import dev.untaint.model.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the blocks of an {@link IndexSection}. Reusable, and not thread-safe. Each posting holds its differences from
 * the one before. A block starts from its key in the block table, and from the run's start offset. Explicit lengths
 * avoid the unpredictable branches of LEB128.
 *
 * <pre>
 * | posting length (4 bits) | key length (4 bits) | key difference | zigzag posting difference |
 * </pre>
 */
final class BlockCursor implements PostingCursor {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_POSTING_BYTES = 1 + 2 * Long.BYTES;
    private static final int LENGTH_BITS = 4;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

    private final byte[] buffer = new byte[SectionHeader.BLOCK_POSTINGS * MAX_POSTING_BYTES + Long.BYTES];
    private @Nullable IndexSection section;
    private int nextBlock;
    private int position;
    private int limit;
    private long key;
    private long posting;

    static void writePosting(ByteWriter writer, long keyDifference, long postingDifference) {
        long zigzag = (postingDifference << 1) ^ (postingDifference >> (Long.SIZE - 1));
        int keyBytes = countBytes(keyDifference);
        int postingBytes = countBytes(zigzag);
        writer.writeByte((postingBytes << LENGTH_BITS) | keyBytes);
        writer.writeFixed(keyDifference, keyBytes);
        writer.writeFixed(zigzag, postingBytes);
    }

    private static int countBytes(long value) {
        return Long.BYTES - (Long.numberOfLeadingZeros(value) >>> 3);
    }

    /** Moves before the first posting of {@code block}. */
    void reset(IndexSection newSection, int block) {
        section = newSection;
        nextBlock = block;
        position = limit;
    }

    @Override
    public boolean next() {
        if (position == limit && !loadNextBlock()) {
            return false;
        }
        int lengths = buffer[position++];
        key += readFixed(lengths & LENGTH_MASK);
        long zigzag = readFixed((lengths >>> LENGTH_BITS) & LENGTH_MASK);
        posting += (zigzag >>> 1) ^ -(zigzag & 1);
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

    private long readFixed(int byteCount) {
        long word = (long) WORD.get(buffer, position);
        position += byteCount;
        // Two shifts, because a single one by 64 would be one by 0.
        int halfBits = byteCount * (Byte.SIZE / 2);
        return word & ~(-1L << halfBits << halfBits);
    }

    private boolean loadNextBlock() {
        IndexSection source = section;
        if (source == null || nextBlock >= source.getBlockCount()) {
            return false;
        }
        key = source.getFirstKey(nextBlock);
        posting = source.getBasePosting();
        position = 0;
        limit = source.copyBlock(nextBlock++, buffer);
        return true;
    }
}
