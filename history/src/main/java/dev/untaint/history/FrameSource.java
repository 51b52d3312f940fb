package dev.untaint.history;

/**
 * Holds the frames of a range of offsets.
 *
 * <pre>
 * frame: | record length | shard id | position | record |      the first three are LEB128
 * </pre>
 */
interface FrameSource extends OffsetRange {
    int MAX_HEADER_BYTES = 17;

    /** Loads the cache lines of an inclusive range of at most 128 bytes. The result has no meaning. */
    int touchBytes(long firstOffset, long lastOffset);

    void copyTo(long offset, byte[] target, int targetOffset, int length);
}
