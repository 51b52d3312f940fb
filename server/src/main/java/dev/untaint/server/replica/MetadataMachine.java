package dev.untaint.server.replica;

import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataSnapshot;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.replication.Checkpoint;
import dev.untaint.replication.RaftReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The coordinator with its checkpoint file. */
final class MetadataMachine extends HostedMachine<Coordinator> {
    private static final String STATE_FILE = "metadata.state";

    private final LongSupplier groupUseMillis;
    private final RaftReplica groupLog;

    private MetadataMachine(
            Coordinator coordinator,
            FailureGuard guard,
            ClusterClock clusterClock,
            LongSupplier groupUseMillis,
            RaftReplica groupLog) {
        super(coordinator, guard, clusterClock);
        this.groupUseMillis = groupUseMillis;
        this.groupLog = groupLog;
    }

    static MetadataMachine open(
            LogNodeContext node,
            RaftReplica log,
            @Nullable Path checkpointDirectory,
            LongSupplier groupUseMillis,
            RaftReplica groupLog)
            throws IOException {
        MetadataSnapshot snapshot =
                checkpointDirectory == null ? MetadataSnapshot.EMPTY : readSnapshot(checkpointDirectory);
        FailureGuard guard = new FailureGuard(node.environment(), log::restartStateMachine);
        return new MetadataMachine(
                new Coordinator(node.withEnvironment(guard.createEnvironment()), log, snapshot),
                guard,
                node.clusterClock(),
                groupUseMillis,
                groupLog);
    }

    /** The metadata group can be idle for weeks. It is in use whenever log group 0, on the same disk, is. */
    @Override
    public long getLastUseMillis() {
        return groupUseMillis.getAsLong();
    }

    /** A loss that only a shard witnesses stops log group 0 alone. */
    @Override
    public boolean isSuspended() {
        return machine.getLineage().isStopped() || !groupLog.isServing();
    }

    @Override
    public boolean isLeaderIdle() {
        return machine.isLeaderIdle();
    }

    @Override
    public Checkpoint captureCheckpoint() {
        MetadataSnapshot snapshot = machine.createSnapshot();
        return directory -> writeSnapshot(directory, snapshot);
    }

    static MetadataSnapshot readSnapshot(Path directory) throws IOException {
        return SnapshotFiles.read(directory.resolve(STATE_FILE), MetadataSnapshot.class);
    }

    static void writeSnapshot(Path directory, MetadataSnapshot snapshot) throws IOException {
        SnapshotFiles.write(directory.resolve(STATE_FILE), MetadataSnapshot.class, snapshot);
    }
}
