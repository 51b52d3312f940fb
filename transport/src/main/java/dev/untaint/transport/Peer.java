package dev.untaint.transport;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another node: its one connection, and the frames that wait for the next flush. Confined to the event loop.
 *
 * <p>Frames wait here until a connection is open, so when both nodes connect at once, one attempt can be discarded
 * without loss: that of the node with the higher id.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final int MIN_BACKOFF_MILLIS = 10;
    private static final int MAX_BACKOFF_MILLIS = 160;
    private static final int INITIAL_BUFFER_BYTES = 1_024;

    /** A message may take this fraction of what is left of the reserve, so large ones cannot exclude small ones. */
    private static final int RESERVE_DIVISOR = 256;

    private record Successor(Connection inbound, Handshake handshake) {}

    private final Transport transport;
    private final int nodeId;
    private @Nullable Connection connection;
    /** That of the newest connection, even if it is closed. The peer has abandoned every attempt before it. */
    private @Nullable Handshake lastHandshake;

    /** An inbound connection that waits until {@link #connection} has drained. */
    private @Nullable Successor successor;

    private @Nullable ByteBuf frames;
    private boolean flushRequested;
    /** True during the backoff and the address lookup that precede a connect. */
    private boolean connectScheduled;

    private int backoffMillis;

    Peer(Transport transport, int nodeId) {
        this.transport = transport;
        this.nodeId = nodeId;
    }

    int getNodeId() {
        return nodeId;
    }

    boolean isOpen() {
        return connection != null && connection.isOpen();
    }

    /** Buffers a message for the next flush, and returns false if the buffer is full. */
    boolean enqueue(byte[] payload, int length) {
        ByteBuf buffer = frames;
        long bufferedBytes = (buffer == null ? 0 : buffer.readableBytes())
                + (connection == null ? 0 : connection.getUnwrittenBytes());
        long maxBytes = transport.getOptions().maxBufferedBytes();
        if (bufferedBytes >= maxBytes && (long) length * RESERVE_DIVISOR > 2 * maxBytes - bufferedBytes) {
            return false;
        }
        if (buffer == null) {
            buffer = ByteBufAllocator.DEFAULT.ioBuffer(Math.max(INITIAL_BUFFER_BYTES, FrameType.HEADER_BYTES + length));
            frames = buffer;
        }
        FrameType.MESSAGE.writeHeader(buffer, length).writeBytes(payload, 0, length);
        requestFlush();
        return true;
    }

    /** Writes a message to shared memory, where it may overtake others. Returns false if it must be enqueued. */
    boolean tryWriteToRing(byte[] payload, int length) {
        boolean written = connection != null && connection.tryWriteToRing(payload, length);
        if (written) {
            requestFlush();
        }
        return written;
    }

    void flush() {
        flushRequested = false;
        if (connection != null) {
            connection.flushRing();
        }
        if (frames == null) {
            return;
        }
        if (connection == null) {
            scheduleConnect();
        } else if (connection.isOpen()) {
            writeFrames(connection);
        }
    }

    private void writeFrames(Connection open) {
        ByteBuf buffer = frames;
        if (buffer != null) {
            frames = null;
            open.writeMessages(buffer);
        }
    }

    void onInboundHandshake(Connection inbound, Handshake handshake) {
        Handshake previous = lastHandshake;
        if (previous != null && handshake.precedes(previous)) {
            inbound.discard();
            return;
        }
        Connection existing = connection;
        if (existing != null) {
            boolean isHandshaking = existing.isHandshaking();
            if (isHandshaking && transport.getNodeId() < nodeId) {
                // The peer closes the inbound connection when our own handshake arrives.
                return;
            }
            if (existing.isDraining() && previous != null && previous.precedes(handshake)) {
                // The peer has reconnected after our goodbye, and its last messages have yet to be read.
                successor = new Successor(inbound, handshake);
                return;
            }
            existing.discard();
            if (!isHandshaking) {
                onConnectionLost("replaced by the peer");
            }
        }
        inbound.writeHandshake(nodeId);
        adopt(inbound, handshake);
    }

    void adopt(Connection opened, Handshake handshake) {
        opened.open(this);
        lastHandshake = handshake;
        connection = opened;
        successor = null;
        backoffMillis = 0;
        transport.sendReplacements(this);
        // At once, so that frames are written even if a goodbye follows the handshake in the same read.
        writeFrames(opened);
    }

    /** A report of another incarnation says nothing about the process that this node has been talking to. */
    void onStalled(Handshake handshake) {
        if (lastHandshake != null && lastHandshake.incarnation() == handshake.incarnation()) {
            if (connection != null) {
                connection.restartSilenceTimeout();
            }
            transport.reportStall(nodeId);
        }
    }

    void onConnectionDrained() {
        connection = null;
        Successor next = successor;
        successor = null;
        if (next != null && next.inbound.isHandshaking()) {
            onInboundHandshake(next.inbound, next.handshake);
        } else {
            requestFlush();
        }
    }

    void onConnectionLost(String reason) {
        LOG.debug("No connection from node {} to node {}: {}", transport.getNodeId(), nodeId, reason);
        connection = null;
        if (successor != null) {
            successor.inbound.discard();
            successor = null;
        }
        backoffMillis = Math.clamp(2L * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        boolean betweenShards = !NodeIds.isLogNode(nodeId) && !NodeIds.isLogNode(transport.getNodeId());
        List<Message> undelivered = betweenShards ? recallMessages(Routed.class::isInstance) : List.of();
        releaseFrames();
        undelivered.forEach(message -> transport.reportUndelivered((Routed) message));
        transport.reportLoss(nodeId);
    }

    /** Removes the buffered messages that match {@code condition}, and returns them. */
    List<Message> recallMessages(Predicate<Message> condition) {
        ByteBuf buffer = frames;
        if (buffer == null) {
            return List.of();
        }
        frames = null;
        List<Message> recalled = new ArrayList<>();
        try {
            while (buffer.isReadable()) {
                byte[] payload = new byte[buffer.getInt(buffer.readerIndex())];
                buffer.skipBytes(FrameType.HEADER_BYTES).readBytes(payload);
                Message message = Message.CODEC.decode(payload);
                if (condition.test(message)) {
                    recalled.add(message);
                } else {
                    enqueue(payload, payload.length);
                }
            }
        } finally {
            buffer.release();
        }
        return recalled;
    }

    void releaseFrames() {
        if (frames != null) {
            frames.release();
            frames = null;
        }
    }

    private void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            transport.requestFlush(this);
        }
    }

    private void scheduleConnect() {
        if (!connectScheduled) {
            connectScheduled = true;
            transport.getLoop().schedule(backoffMillis, () -> transport.resolveAddresses(nodeId, this::connect));
        }
    }

    private void connect(List<SocketAddress> addresses) {
        connectScheduled = false;
        if (connection != null || frames == null) {
            return;
        }
        if (addresses.isEmpty()) {
            onConnectionLost("no address");
            return;
        }
        ChannelFuture attempt = transport.getLoop().connect(addresses.getFirst(), channel -> {
            connection = transport.addConnection(channel, this);
        });
        Connection outbound = connection;
        attempt.addListener(result -> {
            if (outbound == null) {
                onConnectionLost(String.valueOf(result.cause()));
            } else if (result.isSuccess()) {
                outbound.writeHandshake(nodeId);
            } else if (addresses.size() > 1 && outbound.equals(connection)) {
                outbound.discard();
                connection = null;
                connect(addresses.subList(1, addresses.size()));
            } else {
                outbound.fail(String.valueOf(result.cause()));
            }
        });
    }
}
