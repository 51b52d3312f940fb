package dev.untaint.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Creates a replica's first lineage. Three replicas that have neither a lineage nor entries elect no leader. */
public final class ReplicaFormatter {
    private ReplicaFormatter() {}

    /**
     * Returns false, and changes nothing, if {@code directory} is formatted or has data.
     *
     * @throws IOException if the replica is unformatted and running
     */
    public static boolean formatReplica(Path directory) throws IOException {
        if (!Files.notExists(directory.resolve(LineageFile.FILE_NAME)) || hasData(directory)) {
            return false;
        }
        try (FileChannel _ = DurableFiles.lockDirectory(directory)) {
            LineageFile file = new LineageFile(directory);
            file.load();
            file.update(UnaryOperator.identity());
        }
        return true;
    }

    /** Leaves {@code directory} unformatted and without data. Throws if the replica is running. */
    public static void setReplicaAside(Path directory) throws IOException {
        try (FileChannel _ = DurableFiles.lockDirectory(directory)) {
            SetAside.moveReplica(directory);
        }
    }

    /** Returns whether {@code directory} has a Raft log or a checkpoint. */
    public static boolean hasData(Path directory) throws IOException {
        return !DurableFiles.listChildren(directory.resolve("log")).isEmpty()
                || !DurableFiles.listChildren(directory.resolve("checkpoints")).isEmpty();
    }
}
