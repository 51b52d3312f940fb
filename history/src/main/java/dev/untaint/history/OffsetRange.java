package dev.untaint.history;

/** A part of the history. Offsets count the bytes of all frames before them, so the range also is a byte range. */
interface OffsetRange {
    long getStartOffset();

    long getEndOffset();

    /** Returns the index of the first of the consecutive {@code ranges} that ends after {@code offset}. */
    static int findRange(OffsetRange[] ranges, long offset) {
        int low = 0;
        // The last range may be growing, so only start offsets are read.
        for (int high = ranges.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (ranges[middle].getStartOffset() <= offset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
