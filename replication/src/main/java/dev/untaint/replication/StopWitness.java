package dev.untaint.replication;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that a replica's disk is unchanged since its graceful stop, so that one peer suffices for its start.
 *
 * <p>A stopping replica gives a random token to one peer, its <em>witness</em>, which keeps it in memory. After its
 * last acknowledgement, it writes the token to its disk. Each start makes a peer discard the token before that peer's
 * status counts, and no replica starts without its witness's status. So a token that the witness still has is from the
 * latest run, and a disk with that token holds all that the replica has acknowledged. Thread-safe.
 */
final class StopWitness {
    static final String FILE_NAME = "stop-record";

    private static final Logger LOG = LoggerFactory.getLogger(StopWitness.class);
    private static final long NO_TOKEN = 0;

    /** The peer that has got {@code token}. */
    record Deposit(int witness, long token) {}

    /** The state of a replica at its stop. */
    record StopRecord(Deposit deposit, long term, TermIndex lastEntry) {}

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final AtomicLongArray tokensByReplica = new AtomicLongArray(ReplicaOptions.REPLICA_COUNT);

    StopWitness(ReplicaOptions options, PeerNetwork network) {
        this.options = options;
        this.network = network;
    }

    /** Gives a new token to the first peer that responds, from {@code firstReplica} on. Returns null if none does. */
    @Nullable Deposit depositToken(int firstReplica) {
        for (int count = 0; count < ReplicaOptions.REPLICA_COUNT; count++) {
            int replica = (firstReplica + count) % ReplicaOptions.REPLICA_COUNT;
            long token = new SecureRandom().nextLong(1, Long.MAX_VALUE);
            try {
                if (replica != options.replica()) {
                    var _ = exchangeToken(replica, NO_TOKEN, token);
                    return new Deposit(replica, token);
                }
            } catch (IOException e) {
                LOG.debug("{}: replica {} cannot witness the stop", options.groupName(), replica, e);
            }
        }
        return null;
    }

    /** Makes {@code replica} discard this one's token. Returns the stop that it has witnessed, if this disk has it. */
    @Nullable StopRecord redeemToken(int replica) throws IOException {
        StopRecord stop = readRecord();
        long token = stop != null && stop.deposit.witness == replica ? stop.deposit.token : NO_TOKEN;
        return exchangeToken(replica, token, NO_TOKEN) ? stop : null;
    }

    /** Responds to {@code EXCHANGE_STOP_TOKEN}. */
    void handleExchange(PeerConnection connection) throws IOException {
        int replica = connection.getInput().readUnsignedByte();
        long expectedToken = connection.getInput().readLong();
        long nextToken = connection.getInput().readLong();
        if (replica >= ReplicaOptions.REPLICA_COUNT) {
            throw new IOException("replica must be below " + ReplicaOptions.REPLICA_COUNT + ", got " + replica);
        }
        long token = tokensByReplica.getAndSet(replica, nextToken);
        connection.beginReply();
        connection.getOutput().writeBoolean(token != NO_TOKEN && token == expectedToken);
    }

    /** The file needs no fsync: without it, the next start only waits for both peers. */
    void writeRecord(StopRecord stop) {
        try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(getPath())))) {
            output.writeByte(stop.deposit.witness);
            output.writeLong(stop.deposit.token);
            output.writeLong(stop.term);
            output.writeLong(stop.lastEntry.getTerm());
            output.writeLong(stop.lastEntry.getIndex());
        } catch (IOException e) {
            LOG.warn("{}: cannot record the stop, so the next start needs both peers", options.groupName(), e);
        }
    }

    private @Nullable StopRecord readRecord() {
        try (var input = new DataInputStream(Files.newInputStream(getPath()))) {
            return new StopRecord(
                    new Deposit(input.readByte(), input.readLong()),
                    input.readLong(),
                    TermIndex.valueOf(input.readLong(), input.readLong()));
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("{}: no stop is recorded", options.groupName(), e);
            return null;
        }
    }

    private boolean exchangeToken(int replica, long expectedToken, long nextToken) throws IOException {
        try (PeerConnection connection = network.connect(replica)) {
            connection.beginRequest(PeerConnection.RequestType.EXCHANGE_STOP_TOKEN);
            connection.getOutput().writeByte(options.replica());
            connection.getOutput().writeLong(expectedToken);
            connection.getOutput().writeLong(nextToken);
            connection.awaitReply();
            return connection.getInput().readBoolean();
        }
    }

    private Path getPath() {
        return options.directory().resolve(FILE_NAME);
    }
}
