package dev.untaint.replication;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
 *
 * <p>The witness replaces a redeemed token with one that is on no disk, so the same run can repeat its request.
 */
final class StopWitness {
    static final String FILE_NAME = "stop-record";

    private static final Logger LOG = LoggerFactory.getLogger(StopWitness.class);
    private static final long NO_TOKEN = 0;
    private static final int RECORD_BYTES = Byte.BYTES + 6 * Long.BYTES;

    /** The peer that has got {@code token}. */
    record Deposit(int witness, long token) {}

    /** The state of a replica at its stop. {@code voteFloor} is after {@code lastEntry} if it was catching up. */
    record StopRecord(Deposit deposit, long term, TermIndex lastEntry, TermIndex voteFloor) {}

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final AtomicLongArray tokensByReplica = new AtomicLongArray(ReplicaOptions.REPLICA_COUNT);
    private final long runToken = createToken();

    StopWitness(ReplicaOptions options, PeerNetwork network) {
        this.options = options;
        this.network = network;
    }

    /** Gives a new token to the first peer that responds, from {@code firstReplica} on. Returns null if none does. */
    @Nullable Deposit depositToken(int firstReplica) {
        for (int count = 0; count < ReplicaOptions.REPLICA_COUNT; count++) {
            int replica = (firstReplica + count) % ReplicaOptions.REPLICA_COUNT;
            long token = createToken();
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
        return exchangeToken(replica, token, token == NO_TOKEN ? NO_TOKEN : runToken) ? stop : null;
    }

    private static long createToken() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    /** Responds to {@code EXCHANGE_STOP_TOKEN}. A request that expects another token leaves none. */
    void handleExchange(PeerConnection connection) throws IOException {
        int replica = connection.getInput().readUnsignedByte();
        long expectedToken = connection.getInput().readLong();
        long nextToken = connection.getInput().readLong();
        if (replica >= ReplicaOptions.REPLICA_COUNT) {
            throw new IOException("replica must be below " + ReplicaOptions.REPLICA_COUNT + ", got " + replica);
        }
        long storedToken = tokensByReplica.updateAndGet(
                replica,
                token -> expectedToken == NO_TOKEN || token == expectedToken || token == nextToken
                        ? nextToken
                        : NO_TOKEN);
        connection.beginReply();
        connection.getOutput().writeBoolean(expectedToken != NO_TOKEN && storedToken != NO_TOKEN);
    }

    /** Allocates the file, so that {@link #writeRecord} succeeds on a full disk. Its zeros are no token. */
    void allocateRecord() throws IOException {
        if (!Files.exists(getPath())) {
            Files.write(getPath(), new byte[RECORD_BYTES]);
        }
    }

    /** Overwrites the file in place. It needs no fsync: without it, the next start only waits for both peers. */
    void writeRecord(StopRecord stop) {
        try (var output = new DataOutputStream(new BufferedOutputStream(
                Files.newOutputStream(getPath(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)))) {
            output.writeByte(stop.deposit.witness);
            output.writeLong(stop.deposit.token);
            output.writeLong(stop.term);
            output.writeLong(stop.lastEntry.getTerm());
            output.writeLong(stop.lastEntry.getIndex());
            output.writeLong(stop.voteFloor.getTerm());
            output.writeLong(stop.voteFloor.getIndex());
        } catch (IOException e) {
            LOG.warn("{}: cannot record the stop, so the next start needs both peers", options.groupName(), e);
        }
    }

    private @Nullable StopRecord readRecord() {
        try (var input = new DataInputStream(Files.newInputStream(getPath()))) {
            var deposit = new Deposit(input.readByte(), input.readLong());
            long term = input.readLong();
            TermIndex lastEntry = TermIndex.valueOf(input.readLong(), input.readLong());
            // The record of 0.3.0 ends here, and was written only at the vote floor.
            TermIndex voteFloor =
                    input.available() == 0 ? lastEntry : TermIndex.valueOf(input.readLong(), input.readLong());
            return new StopRecord(deposit, term, lastEntry, voteFloor);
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
