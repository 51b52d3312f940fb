package dev.untaint.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The parameters, result and buffers of one index lookup. A reader reuses it. */
final class Lookup {
    final BlockCursor cursor = new BlockCursor();
    final LongArrayList postingBuffer = new LongArrayList();

    IndexType type = IndexType.REQUEST;
    long key;
    long fromOffset;
    long toOffset;

    private LongArrayList offsets = postingBuffer;
    private boolean writesOnly;
    private long maxSize;

    void setResult(LongArrayList result, int maxCount, boolean skipsReads) {
        offsets = result;
        maxSize = (long) result.size() + maxCount;
        writesOnly = skipsReads;
    }

    boolean isFull() {
        return offsets.size() >= maxSize;
    }

    /** Takes the key's next posting, and returns whether later ones are needed. */
    boolean addPosting(long posting) {
        long offset = posting >>> 1;
        if (offset >= toOffset) {
            return false;
        }
        if (offset >= fromOffset && (!writesOnly || (posting & 1) != 0)) {
            offsets.add(offset);
        }
        return !isFull();
    }
}
