package dev.untaint.replication;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Arrays;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.IOUtils;

/**
 * A blocking connection between two replicas, with one request in progress at a time. One thread uses it; any thread
 * may close it, which fails that thread's pending call.
 *
 * <p>A request is its {@link RequestType} and a body. A reply is any number of {@code IN_PROGRESS} bytes, followed by
 * {@code ACCEPTED} and a body or by {@code REFUSED} and a reason.
 */
final class PeerConnection implements Closeable {
    /** The ordinals are the wire format. */
    enum RequestType {
        APPEND_ENTRIES,
        REQUEST_VOTE,
        GET_STATUS,
        FOLLOW_LEADER,
        ACCEPT_LOSS,
        OFFER_CHECKPOINT,
        FETCH_CHECKPOINT,
        CHECK_READINESS,
        START_ELECTION,
        CHECK_INTEGRITY,
        CREATE_CHECKPOINT,
        FETCH_ENTRIES,
        EXCHANGE_STOP_TOKEN
    }

    private static final int ACCEPTED = 0;
    private static final int IN_PROGRESS = 1;
    private static final int REFUSED = 2;
    private static final int BUFFER_BYTES = 32 << 10;
    private static final int MAX_BODY_BYTES = 256 << 20;
    private static final int MAX_INITIAL_BODY_BYTES = 4 << 20;
    private static final int MAX_REASON_LENGTH = 1000;
    private static final long NOT_WRITING = Long.MIN_VALUE;

    private final Socket socket;
    private DataInputStream input;
    private DataOutputStream output;
    private volatile long writeStartNanos = NOT_WRITING;

    PeerConnection(Socket socket, int readTimeoutMillis) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(readTimeoutMillis);
        openStreams(socket);
    }

    /**
     * Switches to TLS, before any other use. The whole handshake has the write timeout. {@link #close} still closes the
     * TCP socket, because closing a TLS socket waits for a blocked write.
     */
    void startTls(PeerTls tls, int replica) throws IOException {
        writeStartNanos = System.nanoTime();
        openStreams(tls.secureSocket(socket, replica));
        writeStartNanos = NOT_WRITING;
    }

    private void openStreams(Socket source) throws IOException {
        input = new DataInputStream(new BufferedInputStream(source.getInputStream(), BUFFER_BYTES));
        output = new DataOutputStream(
                new BufferedOutputStream(new TimedOutputStream(source.getOutputStream()), BUFFER_BYTES));
    }

    DataInputStream getInput() {
        return input;
    }

    DataOutputStream getOutput() {
        return output;
    }

    void beginRequest(RequestType type) throws IOException {
        output.writeByte(type.ordinal());
    }

    RequestType readRequestType() throws IOException {
        return readConstant(input, RequestType.values());
    }

    static <T> T readConstant(DataInputStream source, T[] constants) throws IOException {
        int ordinal = source.readUnsignedByte();
        if (ordinal >= constants.length) {
            throw new IOException("ordinal must be below " + constants.length + ", got " + ordinal);
        }
        return constants[ordinal];
    }

    /** Sends the buffered request and returns when the reply's body is next in the input. */
    void awaitReply() throws IOException {
        awaitReply(() -> {});
    }

    void awaitReply(Runnable progressListener) throws IOException {
        output.flush();
        int code;
        while ((code = input.readUnsignedByte()) == IN_PROGRESS) {
            progressListener.run();
        }
        if (code != ACCEPTED) {
            throw new IOException("request refused: " + input.readUTF());
        }
    }

    void beginReply() throws IOException {
        output.writeByte(ACCEPTED);
    }

    void sendProgress() throws IOException {
        output.writeByte(IN_PROGRESS);
        output.flush();
    }

    void sendRefusal(String reason) throws IOException {
        output.writeByte(REFUSED);
        output.writeUTF(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
        output.flush();
    }

    void writeBytes(byte[] bytes) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    byte[] readBytes() throws IOException {
        int length = input.readInt();
        if (length < 0 || length > MAX_BODY_BYTES) {
            throw new IOException("body length must be in 0.." + MAX_BODY_BYTES + ", got " + length);
        }
        // A declared length alone allocates little: a larger array grows with the bytes that have arrived.
        byte[] bytes = new byte[Math.min(length, MAX_INITIAL_BODY_BYTES)];
        input.readFully(bytes);
        while (bytes.length < length) {
            int offset = bytes.length;
            bytes = Arrays.copyOf(bytes, Math.min(length, 2 * offset));
            input.readFully(bytes, offset, bytes.length - offset);
        }
        return bytes;
    }

    void writeMessage(MessageLite message) throws IOException {
        output.writeInt(message.getSerializedSize());
        message.writeTo(output);
    }

    <T> T readMessage(Parser<T> parser) throws IOException {
        return parser.parseFrom(readBytes());
    }

    boolean isWriteBlockedLongerThan(long timeoutNanos) {
        long startNanos = writeStartNanos;
        return startNanos != NOT_WRITING && System.nanoTime() - startNanos > timeoutNanos;
    }

    boolean isClosed() {
        return socket.isClosed();
    }

    @Override
    public void close() {
        IOUtils.cleanup(null, socket);
    }

    /** Records when a write began, because a socket has no write timeout of its own. */
    private final class TimedOutputStream extends FilterOutputStream {
        TimedOutputStream(OutputStream socketOutput) {
            super(socketOutput);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            writeStartNanos = System.nanoTime();
            out.write(bytes, offset, length);
            writeStartNanos = NOT_WRITING;
        }
    }
}
