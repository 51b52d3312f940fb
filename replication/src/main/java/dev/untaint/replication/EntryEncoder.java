package dev.untaint.replication;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * Queues commands and cuts them into Raft entries of bounded size. Not thread-safe.
 *
 * <p>An entry is a format version byte and the proposer's term, followed by commands, each after its 4-byte length. A
 * command too large for one entry begins an entry and continues in the next entries of the same term.
 */
final class EntryEncoder {
    static final byte FORMAT_VERSION = 1;
    static final int HEADER_BYTES = 1 + Long.BYTES;
    static final int MAX_PAYLOAD_BYTES = 1 << 20;

    private final long term;
    private final Deque<byte[]> commands = new ArrayDeque<>();
    private long queuedBytes;
    private int encodedBytesOfFirstCommand;

    EntryEncoder(long term) {
        this.term = term;
    }

    static long readTerm(ByteString entry) {
        return entry.substring(1, HEADER_BYTES).asReadOnlyByteBuffer().getLong();
    }

    void addCommand(byte[] command) {
        commands.add(command);
        queuedBytes += Integer.BYTES + command.length;
    }

    /** Returns the payload bytes that are not yet in an entry. */
    long getQueuedBytes() {
        return queuedBytes;
    }

    ByteString encodeNextEntry() {
        ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + (int) Math.min(queuedBytes, MAX_PAYLOAD_BYTES));
        entry.put(FORMAT_VERSION).putLong(term);
        while (!commands.isEmpty()) {
            byte[] command = commands.element();
            if (encodedBytesOfFirstCommand == 0) {
                entry.putInt(command.length);
            }
            int length = Math.min(command.length - encodedBytesOfFirstCommand, entry.remaining());
            entry.put(command, encodedBytesOfFirstCommand, length);
            encodedBytesOfFirstCommand += length;
            if (encodedBytesOfFirstCommand < command.length) {
                break;
            }
            commands.remove();
            encodedBytesOfFirstCommand = 0;
            // A checkpoint needs an entry that ends on a command boundary, so only oversized commands are split.
            if (!commands.isEmpty() && Integer.BYTES + commands.element().length > entry.remaining()) {
                break;
            }
        }
        queuedBytes -= entry.position() - HEADER_BYTES;
        return UnsafeByteOperations.unsafeWrap(entry.array(), 0, entry.position());
    }
}
