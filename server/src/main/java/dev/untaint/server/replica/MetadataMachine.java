package dev.untaint.server.replica;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataSnapshot;
import dev.untaint.replication.Checkpoint;
import dev.untaint.replication.RaftReplica;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The coordinator with its checkpoint file. */
final class MetadataMachine extends HostedMachine<Coordinator> {
    private static final String STATE_FILE = "metadata.state";

    private MetadataMachine(Coordinator coordinator, FailureGuard guard, ClusterClock clusterClock) {
        super(coordinator, guard, clusterClock);
    }

    static MetadataMachine open(LogNodeContext node, RaftReplica log, @Nullable Path checkpointDirectory)
            throws IOException {
        MetadataSnapshot snapshot = checkpointDirectory == null
                ? MetadataSnapshot.EMPTY
                : SnapshotFiles.read(checkpointDirectory.resolve(STATE_FILE), MetadataSnapshot.class);
        FailureGuard guard = new FailureGuard(node.environment(), log::restartStateMachine);
        return new MetadataMachine(
                new Coordinator(node.withEnvironment(guard.createEnvironment()), log, snapshot),
                guard,
                node.clusterClock());
    }

    @Override
    public boolean isLeaderIdle() {
        return machine.isLeaderIdle();
    }

    @Override
    public Checkpoint captureCheckpoint() {
        MetadataSnapshot snapshot = machine.createSnapshot();
        return directory -> SnapshotFiles.write(directory.resolve(STATE_FILE), MetadataSnapshot.class, snapshot);
    }
}
