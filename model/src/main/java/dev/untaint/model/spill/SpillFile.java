package dev.untaint.model.spill;

import java.nio.ByteBuffer;

/** Temporary disk space that is accessed like memory. It ends with the process, or once unreachable. Thread-safe. */
public interface SpillFile {
    /**
     * Returns {@code byteCount} zeros, for which the disk space is reserved.
     *
     * @throws SpillException if the disk cannot take them
     */
    ByteBuffer allocate(int byteCount);

    /** Frees the disk space at once. No buffer of this file may be accessed afterwards. */
    void delete();
}
