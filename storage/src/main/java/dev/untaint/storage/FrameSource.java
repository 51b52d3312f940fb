package dev.untaint.storage;

/**
 * Holds the frames of a range of offsets.
 *
 * <pre>
 * frame: | record length | shard id | position | record |      the first three are LEB128
 * </pre>
 */
interface FrameSource extends OffsetRange {
    int MAX_HEADER_BYTES = 17;

    void copyTo(long offset, byte[] target, int targetOffset, int length);

    /** Like the other overload. A file reads through {@code extents}. */
    default void copyTo(long offset, byte[] target, int targetOffset, int length, SegmentExtentCache extents) {
        copyTo(offset, target, targetOffset, length);
    }
}
