package dev.untaint.replication;

import dev.untaint.protocol.environment.ReplicatedStateMachine;

/** A state machine that a {@link RaftReplica} can checkpoint and replace. All calls come from the owner thread. */
public interface CheckpointedStateMachine extends ReplicatedStateMachine, AutoCloseable {
    /** Captures the state after the last applied entry, without I/O. At most one checkpoint is in progress. */
    Checkpoint captureCheckpoint();

    /** Returns whether this replica leads, and a change of leader would restart no work. */
    boolean isLeaderIdle();

    /** Returns whether this replica could serve at once if it were elected. */
    boolean isReadyToLead();

    /**
     * Returns the last time at which this history got a client's data, or 0. A replica never gives up its history for
     * one that was last used earlier, or never. Any thread may call this one.
     */
    long getLastUseMillis();

    /**
     * Returns whether this history may lack acknowledged writes. No replica gives up its own for such a one. Any thread
     * may call this one.
     */
    boolean isSuspended();

    /** The last call. It follows {@link #onLeadershipLost} on a leader. The working directory is then deleted. */
    @Override
    void close();
}
