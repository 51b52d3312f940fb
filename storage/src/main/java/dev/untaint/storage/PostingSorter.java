package dev.untaint.storage;

/** Sorts the postings of a frozen {@link MemTable}. Not thread-safe. */
final class PostingSorter {
    private final long[] keys;
    private final long[] postings;
    private final int[] typeStarts = new int[IndexType.getCount() + 1];

    PostingSorter(MemTable table) {
        int entryCount = table.getEntryCount();
        keys = new long[entryCount];
        postings = new long[entryCount];
        for (int entry = 0; entry < entryCount; entry++) {
            typeStarts[table.getTypeOrdinal(entry) + 1]++;
        }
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
        RadixSort.sortByKey(keys, postings, start, limit);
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
