package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;

/** Gives a replica that has never run a state that was computed elsewhere. */
public final class CheckpointImport {
    private static final TermIndex FIRST_ENTRY = TermIndex.valueOf(1, 1);

    private CheckpointImport() {}

    /** All three replicas must get the same state before any of them starts. */
    public static void writeFirstCheckpoint(Path replicaDirectory, Checkpoint checkpoint) throws IOException {
        if (ReplicaFormatter.hasData(replicaDirectory)) {
            throw new IOException(replicaDirectory + " already has a log or a checkpoint");
        }
        Files.createDirectories(replicaDirectory);
        new CheckpointStore(replicaDirectory).writeCheckpoint(checkpoint, FIRST_ENTRY);
    }
}
