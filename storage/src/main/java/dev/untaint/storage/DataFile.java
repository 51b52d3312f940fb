package dev.untaint.storage;

import dev.untaint.protocol.environment.CorruptHistoryException;
import org.jspecify.annotations.Nullable;

/** The frames of a range, in arrival order. Version 2 has {@link CompressedFrames}, and version 1 plain ones. */
final class DataFile extends HistoryFile implements FrameSource {
    static final String EXTENSION = "data";

    /** Most frames fit. */
    private static final int PREFETCHED_BYTES = 256;

    private final @Nullable CompressedFrames compressedFrames;

    DataFile(MappedFile file, long startOffset, long endOffset) {
        super(file, startOffset, endOffset);
        compressedFrames = isVersion1() ? null : new CompressedFrames(file, startOffset, endOffset);
        if (isVersion1() && file.getBodyBytes() != endOffset - startOffset) {
            throw new CorruptHistoryException(file.getPath() + " has " + file.getBodyBytes() + " bytes of frames");
        }
    }

    @Nullable CompressedFrames getCompressedFrames() {
        return compressedFrames;
    }

    /** Starts the read that {@link #prefetchFrame} waits for. */
    void prefetchLocation(long offset) {
        if (compressedFrames != null) {
            compressedFrames.prefetchEntries(offset);
        }
    }

    void prefetchFrame(long offset) {
        if (compressedFrames != null) {
            compressedFrames.prefetchPage(offset);
        } else {
            getFile().prefetch(offset - getStartOffset(), offset - getStartOffset() + PREFETCHED_BYTES);
        }
    }

    @Override
    public void copyTo(long offset, byte[] target, int targetOffset, int length) {
        copyTo(offset, target, targetOffset, length, SegmentExtentCache.EMPTY);
    }

    @Override
    public void copyTo(long offset, byte[] target, int targetOffset, int length, SegmentExtentCache extents) {
        if (compressedFrames != null) {
            compressedFrames.copyTo(offset, target, targetOffset, length, extents);
        } else {
            getFile().copyTo(offset - getStartOffset(), target, targetOffset, length);
        }
    }
}
