package dev.untaint.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection: framing, the handshake and liveness. Confined to the event loop.
 *
 * <p>It goes from {@code HANDSHAKING} to {@code OPEN} to {@code DRAINING} (it has sent its goodbye, and still reads),
 * and from any state to {@code CLOSED}. Messages are written only while it is open. Time is counted in ticks, so a
 * pause of this process is not mistaken for the peer's silence.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private final Transport transport;
    private final Channel channel;
    private State state = State.HANDSHAKING;
    private @Nullable Peer peer;
    private @Nullable Handshake remoteHandshake;
    private boolean awaitingBytes = true;
    private boolean pingSent;
    private int silentMillis;
    private int idleMillis;

    /** Creates a connection; {@code peer} is null for an inbound one until its handshake has arrived. */
    Connection(Transport transport, Channel channel, @Nullable Peer peer) {
        this.transport = transport;
        this.channel = channel;
        this.peer = peer;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    /** Returns the peer's handshake, or null before the connection has opened. */
    @Nullable Handshake getRemoteHandshake() {
        return remoteHandshake;
    }

    int getIdleMillis() {
        return idleMillis;
    }

    long getUnwrittenBytes() {
        var buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? 0 : buffer.totalPendingWriteBytes();
    }

    void open(Peer owner, Handshake handshake) {
        peer = owner;
        remoteHandshake = handshake;
        state = State.OPEN;
    }

    void writeHandshake(int receiverNodeId) {
        channel.writeAndFlush(transport.createHandshake(receiverNodeId).toFrame(), channel.voidPromise());
    }

    void writeMessages(ByteBuf frames) {
        idleMillis = 0;
        awaitingBytes = true;
        channel.writeAndFlush(frames, channel.voidPromise());
    }

    /** Starts a close that loses no message. */
    void drain() {
        if (state == State.OPEN) {
            state = State.DRAINING;
            awaitingBytes = true;
            writeControlFrame(FrameType.GOODBYE);
        }
    }

    /** Closes at once, without telling the peer object. */
    void discard() {
        state = State.CLOSED;
        // From the first context, a close skips the TLS handler, which would wait to flush and send an alert.
        ChannelHandlerContext first = channel.pipeline().firstContext();
        (first == null ? channel : first).close();
    }

    void tick(int elapsedMillis) {
        TransportOptions options = transport.getOptions();
        idleMillis += elapsedMillis;
        silentMillis = awaitingBytes ? silentMillis + elapsedMillis : 0;
        if (silentMillis > options.silenceTimeoutMillis()) {
            fail("no response for " + silentMillis + " ms");
        } else if (isOpen() && !pingSent && silentMillis > options.silenceTimeoutMillis() / 4) {
            pingSent = true;
            writeControlFrame(FrameType.PING);
        } else if (idleMillis > options.idleTimeoutMillis()) {
            drain();
        }
    }

    void fail(String reason) {
        State previous = state;
        discard();
        if (previous != State.CLOSED && peer != null) {
            peer.onConnectionLost(reason);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (state == State.OPEN || state == State.DRAINING) {
            resetSilence();
        }
        while (state != State.CLOSED && in.readableBytes() >= FrameType.HEADER_BYTES) {
            int payloadBytes = in.getInt(in.readerIndex());
            int limit = state == State.HANDSHAKING
                    ? Handshake.MAX_BYTES
                    : transport.getOptions().maxMessageBytes();
            if (payloadBytes < 0 || payloadBytes > limit) {
                throw new ProtocolViolationException("frame length " + payloadBytes + " is outside 0.." + limit);
            }
            if (in.readableBytes() < FrameType.HEADER_BYTES + payloadBytes) {
                return;
            }
            FrameType type = FrameType.decode(in.skipBytes(Integer.BYTES).readByte());
            handleFrame(type, in.readSlice(payloadBytes));
        }
        if (state == State.CLOSED) {
            in.skipBytes(in.readableBytes());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        fail("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && state != State.CLOSED) {
            LOG.warn("Closing the connection to {}: {}", channel.remoteAddress(), cause.toString());
        }
        fail(cause.toString());
    }

    private void handleFrame(FrameType type, ByteBuf payload) {
        if ((type == FrameType.HANDSHAKE) != (state == State.HANDSHAKING)) {
            throw new ProtocolViolationException("frame " + type + " in state " + state);
        }
        switch (type) {
            case HANDSHAKE -> handleHandshake(Handshake.decode(payload));
            case MESSAGE -> {
                idleMillis = 0;
                transport.deliver(Objects.requireNonNull(peer).getNodeId(), payload);
            }
            case PING -> {
                if (isOpen() && channel.isWritable()) {
                    writeControlFrame(FrameType.PONG);
                }
            }
            case PONG -> {}
            case GOODBYE -> {
                drain();
                state = State.CLOSED;
                channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
                Objects.requireNonNull(peer).onConnectionDrained();
            }
        }
    }

    private void handleHandshake(Handshake handshake) {
        Peer sender = transport.authenticate(handshake, channel);
        if (peer == null) {
            sender.onInboundHandshake(this, handshake);
        } else if (peer == sender) {
            sender.adopt(this, handshake);
        } else {
            throw new ProtocolViolationException(
                    "node " + sender.getNodeId() + " answered at the address of node " + peer.getNodeId());
        }
    }

    private void resetSilence() {
        awaitingBytes = state == State.DRAINING;
        pingSent = false;
        silentMillis = 0;
    }

    private void writeControlFrame(FrameType type) {
        channel.writeAndFlush(
                type.writeHeader(channel.alloc().ioBuffer(FrameType.HEADER_BYTES), 0), channel.voidPromise());
    }

    private enum State {
        HANDSHAKING,
        OPEN,
        DRAINING,
        CLOSED
    }
}
