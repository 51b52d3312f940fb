package dev.untaint.storage;

/** A part of the history. Offsets count the bytes of all frames before them, so the range also is a byte range. */
interface OffsetRange {
    long getStartOffset();

    long getEndOffset();
}
