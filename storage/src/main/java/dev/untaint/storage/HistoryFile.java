package dev.untaint.storage;

/** An immutable file for a range of offsets. Its name is its range, the version of its body and its kind. */
abstract sealed class HistoryFile implements OffsetRange permits DataFile, IndexRun {
    private static final String VERSION_2_INFIX = ".v2.";

    private final MappedFile file;
    private final long startOffset;
    private final long endOffset;

    HistoryFile(MappedFile file, long startOffset, long endOffset) {
        this.file = file;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    static String createName(String extension, long startOffset, long endOffset) {
        return "history-%016x-%016x%s%s".formatted(startOffset, endOffset, VERSION_2_INFIX, extension);
    }

    /** Returns the name that the file with the current {@code name} has in version 1. */
    static String createVersion1Name(String name) {
        return name.replace(VERSION_2_INFIX, ".");
    }

    final boolean isVersion1() {
        return !file.getPath().getFileName().toString().contains(VERSION_2_INFIX);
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
