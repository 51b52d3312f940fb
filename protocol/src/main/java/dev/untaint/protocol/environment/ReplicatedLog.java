package dev.untaint.protocol.environment;

import dev.untaint.model.lineage.LossAcceptance;

/** One replica's view of a log that is replicated three times. */
public interface ReplicatedLog {
    /**
     * Proposes {@code command} without blocking. The commands of one {@code term} are committed in the order of the
     * calls, each at most once and without gaps: if one is lost, all later ones are lost too, and the state machine
     * gets {@link ReplicatedStateMachine#onLeadershipLost}. A command for any term but the current one is dropped.
     */
    void propose(long term, byte[] command);

    /** Returns the bytes that were proposed and not yet applied. The proposer must keep them bounded. */
    long getPendingBytes();

    /** Returns the index of the last entry whose {@link ReplicatedStateMachine#apply} has returned, or -1. */
    default long getAppliedIndex() {
        return -1;
    }

    /**
     * Returns a lower bound of the time since any command in this replica's log was proposed, by whichever leader. A
     * new leader's log has all committed commands.
     */
    default long getCommandAgeMillis() {
        return 0;
    }

    /** Returns the replica (0 to 2) that this replica believes to be the leader, or -1. */
    int getLeaderReplica();

    /** Returns why this replica cannot commit, such as a full disk or a wait for its peers, or an empty string. */
    String getError();

    /** Discards the state machine and this replica's files, and rebuilds both from the peers. Any thread may call. */
    void reportCorruption(String reason);

    /** Returns the last loss that an operator has accepted for this log. Any thread may call. */
    default LossAcceptance getLossAcceptance() {
        return LossAcceptance.NONE;
    }

    /**
     * Returns whether this replica, since its process started, has applied a command of a term that still had its
     * leader, or has joined a peer that had. Until then, all that it knows may be from old disks.
     */
    default boolean hasBeenCurrent() {
        return false;
    }
}
