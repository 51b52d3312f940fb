package dev.untaint.storage;

/** Holds the postings of a range of offsets. */
interface PostingSource extends OffsetRange {
    long NOT_FOUND = -1;

    /** Passes the postings of the lookup's key to it, in increasing order. */
    void findPostings(Lookup lookup);

    /** Returns the offset of the first record whose time tick is at least {@code tick}, or {@link #NOT_FOUND}. */
    long findFirstOffset(long tick);
}
