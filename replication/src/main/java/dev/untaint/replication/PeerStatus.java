package dev.untaint.replication;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import java.io.IOException;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells a peer that is rejoining.
 *
 * @param isServing see {@link RaftReplica#isServing}
 * @param hasBeenCurrent see {@link RaftReplica#hasBeenCurrent}
 * @param lineage null if the replica has stored none
 */
record PeerStatus(
        long term,
        TermIndex lastEntry,
        Health health,
        boolean isServing,
        boolean hasBeenCurrent,
        @Nullable LogLineage lineage) {
    private static final Codec<Encoded> CODEC = Codecs.get(Encoded.class);

    record Encoded(
            long term,
            long lastTerm,
            long lastIndex,
            Health health,
            boolean isServing,
            boolean hasBeenCurrent,
            @Nullable LogLineage lineage) {}

    /** The ordinals are the wire format. */
    enum Health {
        /** Runs, and holds every entry that it may ever have acknowledged. */
        CAUGHT_UP,
        RECOVERING,
        /** Is recovering, and has put entries that it may have acknowledged into its quarantine. */
        TRUNCATED,
        /** Found its state corrupt and intends to discard its files. It reports an empty log. */
        CORRUPT
    }

    PeerStatus(long term, TermIndex lastEntry, Health health) {
        this(term, lastEntry, health, false, false, null);
    }

    static PeerStatus query(PeerNetwork network, int replica) throws IOException {
        try (PeerConnection connection = network.connect(replica)) {
            connection.beginRequest(PeerConnection.RequestType.GET_STATUS);
            connection.awaitReply();
            return readFrom(connection);
        }
    }

    static PeerStatus readFrom(PeerConnection connection) throws IOException {
        try {
            Encoded status = CODEC.decode(connection.readBytes());
            return new PeerStatus(
                    status.term,
                    TermIndex.valueOf(status.lastTerm, status.lastIndex),
                    status.health,
                    status.isServing,
                    status.hasBeenCurrent,
                    status.lineage);
        } catch (MalformedDataException | IllegalArgumentException e) {
            throw new IOException("malformed status: " + e.getMessage(), e);
        }
    }

    void sendRequest(PeerConnection connection, PeerConnection.RequestType type, Runnable progressListener)
            throws IOException {
        connection.beginRequest(type);
        writeTo(connection);
        connection.awaitReply(progressListener);
    }

    void sendReply(PeerConnection connection) throws IOException {
        connection.beginReply();
        writeTo(connection);
    }

    PeerStatus withLineage(@Nullable LogLineage other) {
        return new PeerStatus(term, lastEntry, health, isServing, hasBeenCurrent, other);
    }

    LogLineage getLineageOrEmpty() {
        return lineage == null ? LogLineage.EMPTY : lineage;
    }

    boolean isEmpty() {
        return lastEntry.getIndex() < 0;
    }

    boolean isCorrupt() {
        return health == Health.CORRUPT;
    }

    /** Returns whether the log is too long to consist of the entries that begin its terms. */
    boolean hasCommands() {
        return lastEntry.getIndex() >= lastEntry.getTerm();
    }

    /** A log without a lineage was used at an unknown time, which still is later than never. */
    long getLastUseMillis() {
        return lineage != null ? lineage.lastUseMillis() : hasCommands() ? 1 : 0;
    }

    /** Returns whether the two logs are not provably of one history. */
    boolean hasDivergedFrom(PeerStatus other) {
        return contradicts(other.getLineageOrEmpty()) || other.contradicts(getLineageOrEmpty());
    }

    private boolean contradicts(LogLineage other) {
        return lineage == null ? !isEmpty() && !other.terms().isEmpty() : lineage.contradicts(lastEntry, other);
    }

    private void writeTo(PeerConnection connection) throws IOException {
        connection.writeBytes(CODEC.encode(new Encoded(
                term, lastEntry.getTerm(), lastEntry.getIndex(), health, isServing, hasBeenCurrent, lineage)));
    }
}
