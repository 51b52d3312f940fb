package dev.untaint.protocol.environment;

import java.util.List;
import java.util.Set;

/** What a log node needs from a replica to judge its leader, and to replace it. No method blocks. */
public interface ReplicaControl {
    /** See {@link ReplicatedLog#getLeaderReplica}. */
    int getLeaderReplica();

    /** Returns the index of the last entry that this replica has appended, fsynced or not. */
    long getLastIndex();

    /** Returns the last index that {@code replica} has fsynced. A follower knows only its own. */
    long getDurableIndex(int replica);

    /**
     * Replaces the previous verdict.
     *
     * @param successors if this replica leads, it passes the leadership to the first of these that is ready
     * @param unfitReplicas these get no leadership for the sake of balance
     */
    void setVerdict(List<Integer> successors, Set<Integer> unfitReplicas);
}
