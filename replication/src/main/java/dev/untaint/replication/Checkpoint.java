package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Path;

/** A state machine's state at one log index, unaffected by later entries. */
@FunctionalInterface
public interface Checkpoint {
    /**
     * Writes the state into the empty {@code directory}, as immutable files that carry their own checksums. The
     * directory is on the file system of the working directory, so hard links work. Runs at most once, on a background
     * thread, and returns before the state machine is closed. The caller fsyncs the files. After an exception, the
     * state machine and its working directory are replaced.
     */
    void writeTo(Path directory) throws IOException;

    /**
     * Throws unless {@code file}, which {@link #writeTo} has added and the previous checkpoint lacks, matches its own
     * checksums. It follows the file's digest and parity, which would otherwise preserve a corrupt page for good.
     */
    default void verifyFile(Path file) throws IOException {}
}
