package dev.untaint.replication;

import dev.untaint.model.lineage.LossAcceptance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * <p>One peer suffices if it is the {@link StopWitness} of this replica's last stop, since nothing is then forgotten.
 *
 * <p>This holds while one replica at a time has lost data, which the {@link LineageGuard} checks first. The bounds are
 * not stored. The supervisor thread updates the guard, and any thread reads it.
 */
final class RejoinGuard {
    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final LineageGuard lineage;
    private final Map<Integer, PeerStatus> statuses = new HashMap<>();
    private final StopWitness witness;
    private final Set<Integer> redeemedReplicas = new HashSet<>();
    private volatile StopWitness.@Nullable StopRecord witnessedStop;
    /** Once it is set, no token is redeemed, since that would discard the new one. Guarded by this. */
    private boolean isStopping;

    private boolean hasLostEntries;
    private long minTerm;
    private volatile @Nullable TermIndex voteFloor;
    private volatile String queryFailure = "";
    private volatile boolean hasBeenCurrent;

    RejoinGuard(ReplicaOptions options, PeerNetwork network, LineageGuard lineage) {
        this.lineage = lineage;
        this.options = options;
        this.network = network;
        witness = new StopWitness(options, network);
    }

    StopWitness getWitness() {
        return witness;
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
                redeemStopToken(replica);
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
        } else if (!hasVoteFloor() && !hasLostEntries) {
            resumeWitnessedStop(own);
        }
        return received;
    }

    /**
     * Gives a peer the token of a graceful stop, from {@code firstReplica} on. Returns null if none responds, or if
     * this run has no proof of its disk to pass on, which leaves an earlier token valid.
     */
    synchronized StopWitness.@Nullable Deposit beginStop(int firstReplica) {
        isStopping = true;
        // With both tokens discarded, the supervisor may be about to set the vote floor.
        boolean mayHaveProof = witnessedStop != null || redeemedReplicas.size() == ReplicaOptions.REPLICA_COUNT - 1;
        return mayHaveProof ? witness.depositToken(firstReplica) : null;
    }

    /** Records the bounds for the next start. The supervisor has ended, and the files end at {@code lastEntry}. */
    void finishStop(StopWitness.Deposit deposit, TermIndex lastEntry) {
        TermIndex floor = voteFloor;
        StopWitness.StopRecord previous = witnessedStop;
        if (floor != null) {
            witness.writeRecord(new StopWitness.StopRecord(
                    deposit, minTerm, lastEntry, Collections.max(List.of(floor, lastEntry))));
        } else if (previous != null && !hasLostEntries) {
            // This run has neither voted nor acknowledged an entry.
            witness.writeRecord(
                    new StopWitness.StopRecord(deposit, previous.term(), previous.lastEntry(), previous.voteFloor()));
        }
    }

    private synchronized void redeemStopToken(int replica) throws IOException {
        if (!redeemedReplicas.contains(replica)) {
            if (isStopping) {
                throw new IOException("this replica is stopping");
            }
            StopWitness.StopRecord stop = witness.redeemToken(replica);
            witnessedStop = stop == null ? witnessedStop : stop;
            redeemedReplicas.add(replica);
        }
    }

    /** Continues as after a pause, if the files are complete and the witness still has the same history. */
    private void resumeWitnessedStop(PeerStatus own) {
        StopWitness.StopRecord stop = witnessedStop;
        PeerStatus peer = stop == null ? null : statuses.get(stop.deposit().witness());
        if (stop != null
                && peer != null
                && peer.health() == PeerStatus.Health.CAUGHT_UP
                && own.health() == PeerStatus.Health.RECOVERING
                && own.lastEntry().compareTo(stop.lastEntry()) >= 0
                && own.lineage() != null
                && !own.hasDivergedFrom(peer)
                && getAcceptance(own).equals(getAcceptance(peer))) {
            raiseMinTerm(stop.term());
            voteFloor = stop.voteFloor();
            if (peer.hasBeenCurrent()) {
                markCurrent();
            }
        }
    }

    private static LossAcceptance getAcceptance(PeerStatus status) {
        return status.getLineageOrEmpty().progress().acceptance();
    }

    /** Discards the vote floor, after this replica lost entries while the process was running. */
    void resetVoteFloor() {
        statuses.clear();
        hasLostEntries = true;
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
