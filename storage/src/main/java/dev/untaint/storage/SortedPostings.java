package dev.untaint.storage;

/**
 * The input of an {@link IndexSectionWriter}.
 *
 * @param maxKeyCount at least the number of distinct keys
 */
record SortedPostings(PostingCursor cursor, long postingCount, long maxKeyCount, long minKey, long maxKey) {
    static SortedPostings createEmpty() {
        return new SortedPostings(new BlockCursor(), 0, 0, Long.MAX_VALUE, Long.MIN_VALUE);
    }
}
