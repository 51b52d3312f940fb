package dev.untaint.history;

import java.util.Arrays;

/** Sorts the postings of a frozen {@link MemTable}. Not thread-safe. */
final class PostingSorter {
    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final long[] keys;
    private final long[] postings;
    private final long[] keyBuffer;
    private final long[] postingBuffer;
    private final int[] typeStarts = new int[IndexType.getCount() + 1];

    PostingSorter(MemTable table) {
        int entryCount = table.getEntryCount();
        keys = new long[entryCount];
        postings = new long[entryCount];
        for (int entry = 0; entry < entryCount; entry++) {
            typeStarts[table.getTypeOrdinal(entry) + 1]++;
        }
        keyBuffer = new long[Arrays.stream(typeStarts).max().orElseThrow()];
        postingBuffer = new long[keyBuffer.length];
        for (int type = 0; type < IndexType.getCount(); type++) {
            typeStarts[type + 1] += typeStarts[type];
        }
        int[] nextIndexes = typeStarts.clone();
        for (int entry = 0; entry < entryCount; entry++) {
            int index = nextIndexes[table.getTypeOrdinal(entry)]++;
            keys[index] = table.getKey(entry);
            postings[index] = table.getPosting(entry);
        }
    }

    /** Sorts one index and removes its duplicates. */
    SortedPostings sort(IndexType type) {
        int start = typeStarts[type.ordinal()];
        int limit = typeStarts[type.ordinal() + 1];
        sortByKey(start, limit);
        int end = start;
        long keyCount = 0;
        for (int index = start; index < limit; index++) {
            boolean newKey = end == start || keys[index] != keys[end - 1];
            if (newKey || postings[index] != postings[end - 1]) {
                keyCount += newKey ? 1 : 0;
                keys[end] = keys[index];
                postings[end++] = postings[index];
            }
        }
        ArrayCursor cursor = new ArrayCursor(start, end);
        return end == start
                ? new SortedPostings(cursor, 0, 0, Long.MAX_VALUE, Long.MIN_VALUE)
                : new SortedPostings(cursor, end - start, keyCount, keys[start], keys[end - 1]);
    }

    /**
     * A least-significant-digit radix sort. It is stable, so the postings of a key stay in offset order, and it has no
     * unpredictable branches, unlike the library's sorts (journal/history-store.md).
     */
    private void sortByKey(int start, int limit) {
        long minKey = Long.MAX_VALUE;
        long maxKey = Long.MIN_VALUE;
        for (int index = start; index < limit; index++) {
            minKey = Math.min(minKey, keys[index]);
            maxKey = Math.max(maxKey, keys[index]);
        }
        int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
        for (int shift = 0; shift < keyBits; shift += DIGIT_BITS) {
            sortByDigit(start, limit, minKey, shift);
        }
    }

    private void sortByDigit(int start, int limit, long minKey, int shift) {
        int[] targets = new int[DIGIT_MASK + 2];
        for (int index = start; index < limit; index++) {
            targets[((int) ((keys[index] - minKey) >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 0; digit <= DIGIT_MASK; digit++) {
            targets[digit + 1] += targets[digit];
        }
        for (int index = start; index < limit; index++) {
            int target = targets[(int) ((keys[index] - minKey) >>> shift) & DIGIT_MASK]++;
            keyBuffer[target] = keys[index];
            postingBuffer[target] = postings[index];
        }
        System.arraycopy(keyBuffer, 0, keys, start, limit - start);
        System.arraycopy(postingBuffer, 0, postings, start, limit - start);
    }

    private final class ArrayCursor implements PostingCursor {
        private final int end;
        private int index;

        ArrayCursor(int start, int end) {
            this.index = start - 1;
            this.end = end;
        }

        @Override
        public boolean next() {
            return ++index < end;
        }

        @Override
        public long getKey() {
            return keys[index];
        }

        @Override
        public long getPosting() {
            return postings[index];
        }
    }
}
