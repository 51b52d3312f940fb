package dev.untaint.replication;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.apache.ratis.server.protocol.TermIndex;

/** What a replica tells a peer that is rejoining. */
record PeerStatus(long term, TermIndex lastEntry, Health health) {
    /** The ordinals are the wire format. */
    enum Health {
        /** Runs, and holds every entry that it may ever have acknowledged. */
        CAUGHT_UP,
        RECOVERING,
        /** Found its state corrupt and intends to discard its files. It reports an empty log. */
        CORRUPT
    }

    static PeerStatus readFrom(DataInputStream input) throws IOException {
        return new PeerStatus(
                input.readLong(),
                TermIndex.valueOf(input.readLong(), input.readLong()),
                PeerConnection.readConstant(input, Health.values()));
    }

    void sendReply(PeerConnection connection) throws IOException {
        connection.beginReply();
        DataOutputStream output = connection.getOutput();
        output.writeLong(term);
        output.writeLong(lastEntry.getTerm());
        output.writeLong(lastEntry.getIndex());
        output.writeByte(health.ordinal());
    }
}
