package dev.untaint.history;

/** An immutable file for a range of offsets. Its name is its kind and its range. */
abstract sealed class HistoryFile implements OffsetRange permits DataFile, IndexRun {
    private final MappedFile file;
    private final long startOffset;
    private final long endOffset;

    HistoryFile(MappedFile file, long startOffset, long endOffset) {
        this.file = file;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    static String createName(String extension, long startOffset, long endOffset) {
        return "history-%016x-%016x.%s".formatted(startOffset, endOffset, extension);
    }

    final MappedFile getFile() {
        return file;
    }

    @Override
    public final long getStartOffset() {
        return startOffset;
    }

    @Override
    public final long getEndOffset() {
        return endOffset;
    }
}
