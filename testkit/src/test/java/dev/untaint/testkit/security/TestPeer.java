package dev.untaint.testkit.security;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.model.codec.ProtocolVersions;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/** Speaks the protocol between nodes to one node of a test's cluster, with any certificate. Not thread-safe. */
final class TestPeer implements AutoCloseable {
    private static final int PROTOCOL_VERSION = ProtocolVersions.SUPPORTED.max();
    private static final int READ_TIMEOUT_MILLIS = 30_000;
    private static final int HANDSHAKE = 0;
    private static final int MESSAGE = 1;
    private static final int PING = 2;
    private static final int PONG = 3;

    private final Socket socket;
    private final DataInputStream input;

    /** Throws {@link IOException} unless the receiver accepts the handshake. Without {@code tls} it is plain TCP. */
    TestPeer(ClusterFile cluster, SSLContext tls, String senderName, String receiverName) throws IOException {
        NodeConfig receiver = cluster.getNode(receiverName);
        socket = openSocket(tls, receiver.host(), receiver.port());
        input = new DataInputStream(socket.getInputStream());
        String service = cluster.getNode(senderName) instanceof ServiceProcessConfig process
                ? ", service " + process.service()
                : "";
        NodeConfig sender = cluster.getNode(senderName);
        byte[] identity = (cluster.describeIdentity() + service + "\n" + sender.host() + ":" + sender.port())
                .getBytes(StandardCharsets.UTF_8);
        try {
            writeFrame(
                    HANDSHAKE,
                    ByteBuffer.allocate(28 + identity.length)
                            .putInt(PROTOCOL_VERSION)
                            .putInt(cluster.getNode(senderName).getNodeId())
                            .putInt(receiver.getNodeId())
                            .putLong(System.nanoTime())
                            .putLong(1)
                            .put(identity)
                            .array());
            readFrame(HANDSHAKE);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Connects with the certificate of {@code senderName}. */
    static TestPeer connectAs(ClusterFile cluster, String senderName, String receiverName) throws IOException {
        return new TestPeer(cluster, createContext(cluster, senderName), senderName, receiverName);
    }

    static SSLContext createContext(ClusterFile cluster, String nodeName) {
        return ClusterTls.find(cluster).orElseThrow().createNodeContext(nodeName, Authority.LOG, Authority.SERVICE);
    }

    static Socket openSocket(SSLContext tls, String host, int port) throws IOException {
        Socket opened =
                tls == null ? new Socket(host, port) : tls.getSocketFactory().createSocket(host, port);
        opened.setSoTimeout(READ_TIMEOUT_MILLIS);
        opened.setTcpNoDelay(true);
        return opened;
    }

    void sendMessage(Message message) throws IOException {
        writeFrame(MESSAGE, Message.CODEC.encode(message));
    }

    /** Sends the header of a message without its payload. */
    void sendHeader(int payloadBytes) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(5)
                        .putInt(payloadBytes)
                        .put((byte) MESSAGE)
                        .array());
    }

    Message receiveMessage() throws IOException {
        while (true) {
            Message message = Message.CODEC.decode(readFrame(MESSAGE));
            if (!(message instanceof Routed routed)) {
                return message;
            } else if (!(routed.body() instanceof CallMessage.Probe)) {
                return routed.body();
            }
            sendMessage(new Routed(routed.receiverId(), routed.senderId(), 0, new CallMessage.ProbeReply()));
        }
    }

    /** Skips messages of other types. */
    <T extends Message> T receiveMessage(Class<T> type) throws IOException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(READ_TIMEOUT_MILLIS);
        Set<String> skippedTypes = new TreeSet<>();
        while (System.nanoTime() < deadlineNanos) {
            Message message = receiveMessage();
            if (type.isInstance(message)) {
                return type.cast(message);
            }
            skippedTypes.add(message.getClass().getSimpleName());
        }
        throw new IOException("received only " + skippedTypes + ", expected " + type.getSimpleName());
    }

    /** Returns once the receiver has handled every earlier message. Its messages until then are skipped. */
    void awaitPong() throws IOException {
        writeFrame(PING, new byte[0]);
        readFrame(PONG);
    }

    /** Takes the sender's stream, and returns its writer epoch and its end. The receiver must lead its group. */
    StreamMessage.StreamOpened openStream(ClusterFile cluster) throws IOException {
        sendMessage(new StreamMessage.OpenStream(
                1, System.nanoTime(), cluster.toTopology().getInitialDigest()));
        return receiveMessage(StreamMessage.StreamOpened.class);
    }

    private void writeFrame(int type, byte[] payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(5 + payload.length)
                        .putInt(payload.length)
                        .put((byte) type)
                        .put(payload)
                        .array());
    }

    private byte[] readFrame(int expectedType) throws IOException {
        while (true) {
            int length = input.readInt();
            int type = input.readByte();
            byte[] payload = input.readNBytes(length);
            if (type == expectedType) {
                return payload;
            } else if (type == PING) {
                writeFrame(PONG, new byte[0]);
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
