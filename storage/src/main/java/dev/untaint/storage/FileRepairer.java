package dev.untaint.storage;

import java.nio.file.Path;

/** Restores corrupt bytes of a history's file in place, while the read that has met them waits. Thread-safe. */
@FunctionalInterface
public interface FileRepairer {
    FileRepairer NONE = (_, _, _) -> false;

    /** Returns whether the {@code byteCount} bytes at {@code position} of {@code file} are intact now. */
    boolean repairRange(Path file, long position, int byteCount);
}
