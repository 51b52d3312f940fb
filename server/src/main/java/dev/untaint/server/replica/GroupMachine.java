package dev.untaint.server.replica;

import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.control.group.LogGroup;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.replication.Checkpoint;
import dev.untaint.replication.RaftReplica;
import dev.untaint.storage.HistoryCheckpoint;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A log group with its history and its checkpoint files. */
final class GroupMachine extends HostedMachine<LogGroup> {
    private final SegmentHistory history;
    private final GroupSnapshotFiles files;

    private GroupMachine(
            LogGroup group,
            FailureGuard guard,
            ClusterClock clusterClock,
            SegmentHistory history,
            GroupSnapshotFiles files) {
        super(group, guard, clusterClock);
        this.history = history;
        this.files = files;
    }

    static GroupMachine open(
            LogNodeContext node,
            RaftReplica log,
            Path workingDirectory,
            @Nullable Path checkpointDirectory,
            boolean indexesEnabled)
            throws IOException {
        GroupSnapshotFiles files = new GroupSnapshotFiles(workingDirectory);
        GroupSnapshot snapshot = checkpointDirectory == null
                ? GroupSnapshot.EMPTY
                : files.read(checkpointDirectory, node.tracerBudget());
        SegmentHistory history = SegmentHistory.open(
                workingDirectory,
                checkpointDirectory,
                node.topology(),
                indexesEnabled,
                log::repairRange,
                log::restartStateMachine);
        FailureGuard guard = new FailureGuard(node.environment(), log::restartStateMachine);
        LogGroup group = new LogGroup(node.withEnvironment(guard.createEnvironment()), log, snapshot, history);
        history.enableRebuilds();
        return new GroupMachine(group, guard, node.clusterClock(), history, files);
    }

    SegmentHistory getHistory() {
        return history;
    }

    /** While the history's disk is behind or full, appends are dropped, and the shards resend them. */
    void onMessage(int senderNodeId, Message message) {
        boolean hasRecords = message instanceof ControlMessage.CopyReply
                || (message instanceof StreamMessage.Append append && append.recordCount() > 0);
        boolean refused = hasRecords && history.getError() != null;
        if (!refused) {
            deliverMessage(group -> group.onMessage(senderNodeId, message));
        } else {
            deliverMessage(group -> group.onAppendDropped(senderNodeId));
        }
    }

    @Override
    public long getLastUseMillis() {
        return machine.getLastStepMillis();
    }

    @Override
    public boolean isSuspended() {
        return machine.getLineage().isStopped();
    }

    @Override
    public boolean isLeaderIdle() {
        return machine.isLeaderIdle();
    }

    @Override
    public boolean isReadyToLead() {
        return super.isReadyToLead() && history.getError() == null;
    }

    @Override
    public Checkpoint captureCheckpoint() {
        GroupSnapshot snapshot = machine.createSnapshot();
        return createCheckpoint(history.captureCheckpoint(), files, snapshot);
    }

    static Checkpoint createCheckpoint(
            HistoryCheckpoint historyCheckpoint, GroupSnapshotFiles files, GroupSnapshot snapshot) {
        return new Checkpoint() {
            @Override
            public void writeTo(Path directory) throws IOException {
                historyCheckpoint.writeTo(directory);
                files.write(directory, snapshot);
            }

            @Override
            public void verifyFile(Path file) throws IOException {
                HistoryCheckpoint.verifyFile(file);
            }
        };
    }

    @Override
    public void close() {
        super.close();
        history.close();
    }
}
