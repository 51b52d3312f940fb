package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;

/** Gives a replica that has never run a state that was computed elsewhere. */
public final class CheckpointImport {
    private static final LogPosition FIRST_ENTRY = new LogPosition(1, 1, 0);

    private CheckpointImport() {}

    /** All three replicas must get the same state before any of them starts. */
    public static void writeFirstCheckpoint(Path replicaDirectory, Checkpoint checkpoint) throws IOException {
        writeFirstCheckpoint(replicaDirectory, checkpoint, FIRST_ENTRY);
    }

    /** The same for a log that continues after {@code last}, with a later term. */
    public static void writeFirstCheckpoint(Path replicaDirectory, Checkpoint checkpoint, LogPosition last)
            throws IOException {
        if (ReplicaFormatter.hasData(replicaDirectory)) {
            throw new IOException(replicaDirectory + " already has a log or a checkpoint");
        }
        Files.createDirectories(replicaDirectory);
        new CheckpointStore(replicaDirectory).writeCheckpoint(checkpoint, TermIndex.valueOf(last.term(), last.index()));
    }
}
