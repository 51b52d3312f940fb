package dev.untaint.history;

import dev.untaint.core.history.HistoryReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The parameters, result and buffers of one index lookup. A reader reuses it. */
final class Lookup {
    final BlockCursor cursor = new BlockCursor();
    final LongArrayList postingBuffer = new LongArrayList();

    final int[] blocks = new int[HistoryReader.PREFETCH_COUNT];

    /** The sum of the bytes that were loaded as a prefetch. Storing it keeps the compiler from removing the loads. */
    int touchedSum;

    IndexType type = IndexType.REQUEST;
    long key;
    long fromOffset;
    long toOffset;

    private LongArrayList offsets = postingBuffer;
    private @Nullable LongArrayList foundKeys;
    private boolean writesOnly;
    private long maxSize;

    void setResult(LongArrayList result, int maxCount, boolean skipsReads) {
        offsets = result;
        foundKeys = null;
        maxSize = (long) result.size() + maxCount;
        writesOnly = skipsReads;
    }

    /** Prepares a lookup of the writes of many keys. {@code keys} gets the key of each offset in {@code result}. */
    void setBatchResult(LongArrayList result, LongArrayList keys) {
        setResult(result, Integer.MAX_VALUE, true);
        foundKeys = keys;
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
            if (foundKeys != null) {
                foundKeys.add(key);
            }
        }
        return !isFull();
    }
}
