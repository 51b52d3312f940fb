package dev.untaint.server.replica;

import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataSnapshot;
import dev.untaint.core.log.ReplicatedLog;
import dev.untaint.replication.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The coordinator with its checkpoint file. */
final class MetadataMachine extends HostedMachine<Coordinator> {
    private static final String STATE_FILE = "metadata.state";

    MetadataMachine(LogNodeContext node, ReplicatedLog log, @Nullable Path checkpointDirectory) throws IOException {
        super(new Coordinator(
                node,
                log,
                checkpointDirectory == null
                        ? MetadataSnapshot.EMPTY
                        : SnapshotFiles.read(checkpointDirectory.resolve(STATE_FILE), MetadataSnapshot.class)));
    }

    @Override
    public Checkpoint captureCheckpoint() {
        MetadataSnapshot snapshot = machine.createSnapshot();
        return directory -> SnapshotFiles.write(directory.resolve(STATE_FILE), MetadataSnapshot.class, snapshot);
    }
}
