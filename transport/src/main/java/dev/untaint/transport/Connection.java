package dev.untaint.transport;

import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.Routed;
import dev.untaint.protocol.message.StreamMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
    /** A connection gets a ring after this many messages that could use one, so a quiet one takes no memory. */
    private static final int MESSAGES_BEFORE_RING = 32;

    private final Transport transport;
    private final Channel channel;
    private State state = State.HANDSHAKING;
    private @Nullable Peer peer;
    private boolean awaitingBytes = true;
    private boolean pingSent;
    private boolean joining;
    private int silentMillis;
    private int idleMillis;
    private long lastUseSequence;
    private long unorderedMessageCount;
    private InboundRings.@Nullable Ring inboundRing;
    private @Nullable OutboundRing outboundRing;

    /** Creates a connection; {@code peer} is null for an inbound one until its handshake has arrived. */
    Connection(Transport transport, Channel channel, @Nullable Peer peer) {
        this.transport = transport;
        this.channel = channel;
        this.peer = peer;
    }

    /** A ring's messages and the socket's overtake each other. That would make a group drop an append. */
    static boolean canUseRing(Message message) {
        Message body = message instanceof Routed routed ? routed.body() : message;
        return body instanceof CallMessage || body instanceof StreamMessage.AppendAck;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    boolean isHandshaking() {
        return state == State.HANDSHAKING;
    }

    boolean isDraining() {
        return state == State.DRAINING;
    }

    int getIdleMillis() {
        return idleMillis;
    }

    long getLastUseSequence() {
        return lastUseSequence;
    }

    long getUnwrittenBytes() {
        var buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? 0 : buffer.totalPendingWriteBytes();
    }

    void open(Peer owner) {
        peer = owner;
        state = State.OPEN;
        recordUse();
        transport.getConnections().enforceHardLimit();
    }

    void writeHandshake(int receiverNodeId) {
        channel.writeAndFlush(transport.createHandshake(receiverNodeId).toFrame(), channel.voidPromise());
    }

    void writeMessages(ByteBuf frames) {
        recordUse();
        awaitingBytes = true;
        channel.writeAndFlush(frames, channel.voidPromise());
    }

    /** Writes a message to the peer's ring, and returns false if it must take the socket instead. */
    boolean tryWriteToRing(byte[] message, int length) {
        if (!isOpen() || outboundRing == null || !outboundRing.tryWrite(message, length)) {
            return false;
        }
        recordUse();
        awaitingBytes = true;
        return true;
    }

    /** A peer that has a goodbye or unread bytes on the way needs no wake-up. */
    void flushRing() {
        if (outboundRing != null && outboundRing.signalReader() && isOpen() && channel.isWritable()) {
            writeControlFrame(FrameType.WAKE_UP);
        }
    }

    void onRingMessage(byte[] message) {
        resetSilence();
        var _ = deliverMessage(message);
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
        closeRings();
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
        }
    }

    void fail(String reason) {
        State previous = state;
        discard();
        if (previous != State.CLOSED && peer != null) {
            peer.onConnectionLost(reason);
        }
    }

    void fail(Throwable cause) {
        if (!(cause instanceof IOException) && state != State.CLOSED) {
            LOG.warn("Closing the connection to {}: {}", channel.remoteAddress(), cause.toString());
        }
        fail(cause.toString());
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
        readRing();
        fail("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        readRing();
        fail(cause);
    }

    private void handleFrame(FrameType type, ByteBuf payload) {
        if ((type == FrameType.HANDSHAKE || type == FrameType.JOIN || type == FrameType.STALL)
                != (state == State.HANDSHAKING)) {
            throw new ProtocolViolationException("frame " + type + " in state " + state);
        }
        switch (type) {
            case HANDSHAKE -> handleHandshake(Handshake.decode(payload));
            case MESSAGE -> {
                if (canUseRing(deliverMessage(ByteBufUtil.getBytes(payload)))
                        && ++unorderedMessageCount == MESSAGES_BEFORE_RING) {
                    offerRing();
                }
            }
            case JOIN -> handleJoin(ByteBufUtil.getBytes(payload));
            case STALL -> handleStall(Handshake.decode(payload));
            case RING_OFFER -> acceptRing(RingOffer.decode(payload));
            case PING -> {
                if (isOpen() && channel.isWritable()) {
                    writeControlFrame(FrameType.PONG);
                }
            }
            case PONG, WAKE_UP -> {}
            case GOODBYE -> {
                readRing();
                drain();
                state = State.CLOSED;
                closeRings();
                channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
                Objects.requireNonNull(peer).onConnectionDrained();
            }
        }
    }

    private void handleJoin(byte[] payload) {
        if (peer != null || joining) {
            throw new ProtocolViolationException("a join request on a connection that has had another request");
        }
        joining = true;
        transport.handleJoin(JoinExchange.REQUEST_CODEC.decode(payload), channel);
    }

    private void handleStall(Handshake handshake) {
        if (peer != null) {
            throw new ProtocolViolationException("a stall report in response to a handshake");
        }
        transport.authenticate(handshake, channel).onStalled(handshake);
        restartSilenceTimeout();
    }

    void restartSilenceTimeout() {
        silentMillis = 0;
    }

    private void handleHandshake(Handshake handshake) {
        Peer sender = transport.authenticate(handshake, channel);
        if (peer == null) {
            transport.requireKnownAddress(handshake);
            sender.onInboundHandshake(this, handshake);
        } else if (peer == sender) {
            sender.adopt(this, handshake);
        } else {
            throw new ProtocolViolationException(
                    "node " + sender.getNodeId() + " answered at the address of node " + peer.getNodeId());
        }
    }

    private Message deliverMessage(byte[] message) {
        recordUse();
        return transport.deliver(Objects.requireNonNull(peer).getNodeId(), message);
    }

    private void offerRing() {
        if (isOpen() && transport.canShareMemory(channel)) {
            inboundRing = transport.getInboundRings().createRing(this);
            if (inboundRing != null) {
                channel.writeAndFlush(inboundRing.getOffer().toFrame(), channel.voidPromise());
            }
        }
    }

    private void acceptRing(RingOffer offer) {
        if (outboundRing != null || !transport.canShareMemory(channel)) {
            throw new ProtocolViolationException("a ring offer on a connection that has a ring or cannot have one");
        }
        outboundRing = OutboundRing.open(offer);
    }

    private void readRing() {
        if (inboundRing != null) {
            inboundRing.readMessages();
        }
    }

    private void closeRings() {
        if (inboundRing != null) {
            inboundRing.close();
            inboundRing = null;
        }
        if (outboundRing != null) {
            outboundRing.close();
            outboundRing = null;
        }
    }

    private void recordUse() {
        idleMillis = 0;
        lastUseSequence = transport.getConnections().nextUseSequence();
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
