package dev.untaint.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe when this replica's disk has lost or rolled back data, which a replica cannot detect.
 *
 * <p>Every vote that this replica cast is recorded in the candidate's term, and every entry that it helped to commit is
 * in another replica's log. So the statuses of both peers, read after the loss, bound all that it may have forgotten:
 *
 * <ul>
 *   <li>Ratis starts only after both have answered, in their highest term and with that term's vote spent.
 *   <li>The more advanced of their last entries is the <em>vote floor</em>. This replica supports no candidate below
 *       it, itself included.
 * </ul>
 *
 * <p>This holds while one replica at a time has lost data, which the {@link LineageGuard} checks first. The bounds are
 * not stored. The supervisor thread updates the guard, and any thread reads it.
 */
final class RejoinGuard {
    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final LineageGuard lineage;
    private final Map<Integer, PeerStatus> statuses = new HashMap<>();
    private long minTerm;
    private volatile @Nullable TermIndex voteFloor;
    private volatile String queryFailure = "";
    private volatile boolean hasBeenCurrent;

    RejoinGuard(ReplicaOptions options, PeerNetwork network, LineageGuard lineage) {
        this.lineage = lineage;
        this.options = options;
        this.network = network;
    }

    /** Queries both peers, updates the bounds, and returns the statuses that this call received. */
    List<PeerStatus> queryPeers(PeerStatus own) throws IOException {
        List<PeerStatus> received = new ArrayList<>();
        StringBuilder failures = new StringBuilder();
        for (int replica = 0; replica < ReplicaOptions.REPLICA_COUNT; replica++) {
            if (replica == options.replica()) {
                continue;
            }
            try {
                PeerStatus status = PeerStatus.query(network, replica);
                statuses.put(replica, status);
                received.add(status);
                raiseMinTerm(status.term());
            } catch (IOException e) {
                failures.append("; replica ").append(replica).append(": ").append(e.getMessage());
            }
        }
        queryFailure = failures.toString();
        if (statuses.size() == ReplicaOptions.REPLICA_COUNT - 1) {
            var assessment = new GroupAssessment(IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                    .mapToObj(replica -> statuses.getOrDefault(replica, own))
                    .toList());
            if (lineage.admitReplica(assessment, received.size() == statuses.size()) && assessment.isInitialized()) {
                lowerVoteFloor(assessment.getLastEntry(List.copyOf(statuses.keySet())));
                if (statuses.entrySet().stream()
                        .anyMatch(peer -> assessment.isMember(peer.getKey())
                                && peer.getValue().hasBeenCurrent())) {
                    markCurrent();
                }
            } else if (lineage.hasDiverged()) {
                resetVoteFloor();
            }
        }
        return received;
    }

    /** Discards the vote floor, after this replica lost entries while the process was running. */
    void resetVoteFloor() {
        statuses.clear();
        voteFloor = null;
        hasBeenCurrent = false;
    }

    void markCurrent() {
        hasBeenCurrent = true;
    }

    boolean hasBeenCurrent() {
        return hasBeenCurrent;
    }

    void raiseMinTerm(long term) {
        minTerm = Math.max(minTerm, term);
    }

    long getMinTerm() {
        return minTerm;
    }

    boolean hasVoteFloor() {
        return voteFloor != null;
    }

    boolean isAtVoteFloor(TermIndex lastEntry) {
        TermIndex floor = voteFloor;
        return floor != null && lastEntry.compareTo(floor) >= 0;
    }

    /** Throws if the candidate's log may lack an entry that this replica once acknowledged. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
        if (!isAtVoteFloor(lastEntry)) {
            throw new IOException("candidate's last entry " + lastEntry + " is below the vote floor " + voteFloor);
        }
    }

    /** Returns the errors of the last query, each after a semicolon, or an empty string. */
    String getQueryFailure() {
        return queryFailure;
    }

    /**
     * Every pair of statuses gives a safe floor, so the lowest is kept. A higher one may name an uncommitted entry that
     * its only holder has since lost in a crash, and no candidate would reach it.
     */
    private void lowerVoteFloor(TermIndex floor) {
        TermIndex current = voteFloor;
        if (current == null || floor.compareTo(current) < 0) {
            voteFloor = floor;
        }
    }
}
