package dev.untaint.storage;

import dev.untaint.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The newest frames and their postings, in arrays of a fixed capacity. The owner thread appends, and any thread reads
 * without a lock: a bucket's head and the size are published after the data that they refer to.
 *
 * <pre>
 * entry: | key (64) | previous entry of the bucket + 1 (28) | index type (4) | posting, from the start offset (32) |
 * head:  | Bloom filter of the bucket's keys, 2 bits per key (32) | newest entry of the bucket + 1 (32) |
 * </pre>
 */
final class MemTable implements FrameSource, PostingSource {
    private static final VarHandle HEAD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int FRAME_BYTES_PER_ENTRY = 16;
    private static final int TYPE_SHIFT = 32;
    private static final int TYPE_MASK = 15;
    private static final int PREVIOUS_SHIFT = 36;
    private static final long ENTRY_MASK = 0xFFFF_FFFFL;

    private final long startOffset;
    private final byte[] frames;
    private final long[] entries;
    private final long[] heads;
    /** By index type. A lookup of an old request, or in an unused index, then loads no bucket. */
    private final long[] minKeys = new long[IndexType.getCount()];

    private int entryCount;
    private volatile int frameBytes;

    MemTable(long startOffset, int capacityBytes) {
        int entryCapacity = capacityBytes / FRAME_BYTES_PER_ENTRY;
        this.startOffset = startOffset;
        this.frames = new byte[capacityBytes];
        this.entries = new long[2 * entryCapacity];
        this.heads = new long[Integer.highestOneBit(Math.max(1, entryCapacity / 2))];
        Arrays.fill(minKeys, Long.MAX_VALUE);
    }

    /** Returns the capacity that holds the given amounts. */
    static int getRequiredCapacity(int byteCount, int postingCount) {
        return Math.max(byteCount, Math.multiplyExact(postingCount, FRAME_BYTES_PER_ENTRY));
    }

    @Override
    public long getStartOffset() {
        return startOffset;
    }

    @Override
    public long getEndOffset() {
        return startOffset + frameBytes;
    }

    int getCapacityBytes() {
        return frames.length;
    }

    int getUsedCapacityBytes() {
        return getRequiredCapacity(frameBytes, entryCount);
    }

    boolean canAdd(int byteCount, int postingCount) {
        return getRequiredCapacity(frameBytes + byteCount, entryCount + postingCount) <= frames.length;
    }

    /** Adds a posting for the frame that is added next. */
    void addPosting(IndexType type, long term, boolean write) {
        long key = type.getKey(term);
        if (key < minKeys[type.ordinal()]) {
            minKeys[type.ordinal()] = key;
        }
        long hash = computeHash(type, key);
        int bucket = getBucket(hash);
        long head = heads[bucket];
        long posting = (long) frameBytes << 1 | (write ? 1 : 0);
        entries[2 * entryCount] = key;
        entries[2 * entryCount + 1] =
                (head & ENTRY_MASK) << PREVIOUS_SHIFT | (long) type.ordinal() << TYPE_SHIFT | posting;
        HEAD.setRelease(heads, bucket, (head & ~ENTRY_MASK) | getFilterMask(hash) | ++entryCount);
    }

    void addFrame(ByteWriter header, byte[] records, int recordOffset, int recordLength) {
        int position = frameBytes;
        System.arraycopy(header.getArray(), 0, frames, position, header.size());
        System.arraycopy(records, recordOffset, frames, position + header.size(), recordLength);
        frameBytes = position + header.size() + recordLength;
    }

    @Override
    public void copyTo(long offset, byte[] target, int targetOffset, int length) {
        System.arraycopy(frames, (int) (offset - startOffset), target, targetOffset, length);
    }

    @Override
    public void findPostings(Lookup lookup) {
        if (lookup.key < minKeys[lookup.type.ordinal()]) {
            return;
        }
        LongArrayList newestFirst = lookup.postingBuffer;
        newestFirst.clear();
        for (int entry = getNewestEntry(lookup.type, lookup.key); entry >= 0; entry = getPreviousEntry(entry)) {
            long posting = getPosting(entry);
            if (posting >>> 1 < lookup.fromOffset) {
                break;
            }
            if (getKey(entry) == lookup.key
                    && getTypeOrdinal(entry) == lookup.type.ordinal()
                    && (newestFirst.isEmpty() || newestFirst.topLong() != posting)) {
                newestFirst.add(posting);
            }
        }
        boolean more = true;
        while (more && !newestFirst.isEmpty()) {
            more = lookup.addPosting(newestFirst.popLong());
        }
    }

    @Override
    public long findFirstOffset(long tick) {
        long offset = NOT_FOUND;
        for (int entry = getNewestEntry(IndexType.TIME, tick); entry >= 0; entry = getPreviousEntry(entry)) {
            if (getTypeOrdinal(entry) == IndexType.TIME.ordinal() && getKey(entry) >= tick) {
                offset = getPosting(entry) >>> 1;
            }
        }
        return offset;
    }

    /** Requires a frozen table. */
    FrameColumns createColumns(IntToLongFunction serviceHashes) {
        return new FrameColumns(frames, frameBytes, startOffset, serviceHashes);
    }

    /** Other threads than the owner may call this only once the table is frozen. */
    int getEntryCount() {
        return entryCount;
    }

    long getKey(int entry) {
        return entries[2 * entry];
    }

    int getTypeOrdinal(int entry) {
        return (int) (entries[2 * entry + 1] >>> TYPE_SHIFT) & TYPE_MASK;
    }

    long getPosting(int entry) {
        return (startOffset << 1) + Integer.toUnsignedLong((int) entries[2 * entry + 1]);
    }

    private int getNewestEntry(IndexType type, long key) {
        long hash = computeHash(type, key);
        long head = (long) HEAD.getAcquire(heads, getBucket(hash));
        long mask = getFilterMask(hash);
        return (head & mask) == mask ? (int) head - 1 : -1;
    }

    private int getPreviousEntry(int entry) {
        return (int) (entries[2 * entry + 1] >>> PREVIOUS_SHIFT) - 1;
    }

    private int getBucket(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, heads.length);
    }

    private static long computeHash(IndexType type, long key) {
        // All ticks share a bucket, because they are searched by range.
        return HashCommon.murmurHash3((type == IndexType.TIME ? 0 : key) * (TYPE_MASK + 1) + type.ordinal());
    }

    private static long getFilterMask(long hash) {
        return 1L << (Integer.SIZE | hash) | 1L << (Integer.SIZE | hash >>> Byte.SIZE);
    }
}
