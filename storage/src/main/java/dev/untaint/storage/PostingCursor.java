package dev.untaint.storage;

/** Iterates over the postings of one index in the order of (key, posting). It starts before the first. */
interface PostingCursor {
    boolean next();

    long getKey();

    long getPosting();
}
