package dev.untaint.core.log;

import dev.untaint.core.cluster.NodeIds;
import java.util.HashSet;
import java.util.Set;

/**
 * Computes {@link ReplicatedLog#getContinuityId} for one replica. A log loses a committed entry only if two replicas
 * lose data, and each of them then rejoins through this one before it votes. Thread-safe.
 */
public final class ContinuityTracker {
    private final Set<Integer> rejoinedPeers = new HashSet<>();
    private long lastId;
    /** The replica's term when both peers had last rejoined. Its leader may have led before a loss. */
    private long rejoinTerm = Long.MIN_VALUE;

    private volatile long id = ReplicatedLog.NO_CONTINUITY;

    public long getId() {
        return id;
    }

    /** Call it when the replica has applied a command of its leader's {@code term}, so it replays no older entries. */
    public synchronized void onCurrent(long term) {
        if (id == ReplicatedLog.NO_CONTINUITY && term > rejoinTerm) {
            id = ++lastId;
        }
    }

    /** Call it before the response to a peer that may have lost data, with this replica's {@code term}. */
    public synchronized void onPeerRejoining(int replica, long term) {
        rejoinedPeers.add(replica);
        if (rejoinedPeers.size() == NodeIds.REPLICA_COUNT - 1) {
            rejoinTerm = term;
            reset();
        }
    }

    /** Call it before the replica replays its log. */
    public synchronized void reset() {
        rejoinedPeers.clear();
        id = ReplicatedLog.NO_CONTINUITY;
    }
}
