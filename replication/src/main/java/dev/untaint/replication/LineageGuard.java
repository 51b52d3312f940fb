package dev.untaint.replication;

import dev.untaint.model.lineage.LossAcceptance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica out of its group while its files are of another history, or while the group may have lost entries.
 *
 * <p>The supervisor thread calls {@link #admitReplica} and {@link #setFilesAside}. Any thread may call the rest.
 */
final class LineageGuard {
    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final LineageFile file;
    private List<TermIndex> previousLastEntries = List.of();
    private volatile String lossEvidence = "";
    private volatile boolean hasDiverged;
    /** The lineage to start from, once this replica's files are set aside; null if they stay. */
    private volatile @Nullable LogLineage replacement;

    LineageGuard(ReplicaOptions options, PeerNetwork network) {
        this.options = options;
        this.network = network;
        file = new LineageFile(options.directory());
    }

    LineageFile getFile() {
        return file;
    }

    String getLossEvidence() {
        return lossEvidence;
    }

    boolean hasDiverged() {
        return hasDiverged;
    }

    boolean isObsolete() {
        return replacement != null;
    }

    /** Adds the lineage to a status. It cannot change meanwhile, so it has the term of the status's last entry. */
    PeerStatus createStatus(CheckedSupplier<PeerStatus, IOException> source) throws IOException {
        synchronized (file) {
            return source.get().withLineage(file.find());
        }
    }

    /**
     * Returns whether this replica may take part in its group, and if so adopts the group's lineage.
     *
     * @param isCurrent whether both peers have just answered; an older status can admit, but proves no loss
     */
    boolean admitReplica(GroupAssessment assessment, boolean isCurrent) throws IOException {
        String evidence = assessment.findLossEvidence();
        boolean isMember = assessment.isMember(options.replica());
        // The statuses are read one after another, so a log that still grows can seem to be behind its bound.
        lossEvidence = isCurrent && assessment.listLastEntries().equals(previousLastEntries) ? evidence : "";
        previousLastEntries = assessment.listLastEntries();
        hasDiverged = isCurrent && evidence.isEmpty() && !isMember;
        if (hasDiverged && assessment.supersedesHistoryOf(options.replica())) {
            replacement = assessment.createInitialLineage(options.replica());
        }
        if (!evidence.isEmpty() || !isMember || isObsolete()) {
            return false;
        }
        file.update(lineage -> file.find() == null
                ? assessment.createInitialLineage(options.replica())
                : lineage.merge(assessment.getLineage()));
        return true;
    }

    /** Stores the lineage of {@code leader}, unless {@code own} has diverged from it. */
    void handleLeader(PeerStatus leader, PeerStatus own) throws IOException {
        if (own.hasDivergedFrom(leader)) {
            throw new IOException("this replica holds another history than the leader");
        }
        file.update(lineage -> lineage.merge(leader.getLineageOrEmpty()));
    }

    /** See {@link RaftReplica#acceptLoss}. A group that {@code hasLeader} does not need its third replica for it. */
    void acceptLoss(LossAcceptance acceptance, PeerStatus own, boolean hasLeader) throws IOException {
        List<PeerStatus> statuses = new ArrayList<>();
        List<Integer> reachablePeers = new ArrayList<>();
        for (int replica = 0; replica < ReplicaOptions.REPLICA_COUNT; replica++) {
            statuses.add(own);
            try {
                if (replica != options.replica()) {
                    statuses.set(replica, PeerStatus.query(network, replica));
                    reachablePeers.add(replica);
                }
            } catch (IOException e) {
                if (!hasLeader) {
                    throw new IOException(
                            "replica " + replica + " may be the most complete one, and does not answer: "
                                    + e.getMessage(),
                            e);
                }
            }
        }
        PeerStatus survivor = new GroupAssessment(statuses).selectSurvivor(acceptance);
        for (int replica : reachablePeers) {
            try (PeerConnection connection = network.connect(replica)) {
                survivor.sendRequest(connection, PeerConnection.RequestType.ACCEPT_LOSS, () -> {});
            }
        }
        followSurvivor(survivor, own);
    }

    /** Answers {@code ACCEPT_LOSS}. */
    void handleAcceptance(PeerConnection connection, PeerStatus own) throws IOException {
        followSurvivor(PeerStatus.readFrom(connection), own);
        connection.beginReply();
    }

    /** Moves the files of an obsolete history to a directory that nothing deletes. No session may be running. */
    void setFilesAside() throws IOException {
        LogLineage next = replacement;
        if (next == null) {
            return;
        }
        // In this order, whatever a crash leaves behind loads, and is set aside again for its lack of a lineage.
        SetAside.moveReplica(options.directory());
        file.load();
        file.update(_ -> next);
        hasDiverged = false;
        replacement = null;
    }

    private void followSurvivor(PeerStatus survivor, PeerStatus own) throws IOException {
        if (own.isCorrupt() || own.hasDivergedFrom(survivor)) {
            replacement = survivor.getLineageOrEmpty();
        } else {
            SetAside.moveFiles(options.directory(), Quarantine.DIRECTORY_NAME);
            file.update(lineage -> lineage.merge(survivor.getLineageOrEmpty()));
        }
        lossEvidence = "";
    }
}
