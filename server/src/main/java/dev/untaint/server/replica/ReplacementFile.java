package dev.untaint.server.replica;

import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.replication.CorruptStateException;
import dev.untaint.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A node's copy of the {@link ReplacementTable}, which it needs before it can reach any log. */
public final class ReplacementFile {
    private final Path file;

    public ReplacementFile(Path dataDirectory) {
        file = dataDirectory.resolve("replacements");
    }

    /** A lost copy is empty. The node's peers refuse it until it has learned their table. */
    public ReplacementTable readTable() throws IOException {
        try {
            return SnapshotFiles.read(file, ReplacementTable.class);
        } catch (NoSuchFileException | CorruptStateException _) {
            return ReplacementTable.EMPTY;
        }
    }

    public void writeTable(ReplacementTable table) throws IOException {
        Path temporaryFile = file.resolveSibling("replacements.tmp");
        SnapshotFiles.write(temporaryFile, ReplacementTable.class, table);
        DurableFiles.publishPath(temporaryFile, file);
    }
}
