package dev.untaint.transport;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The kinds of frame. The ordinal is the type byte.
 *
 * <pre>
 * | payload length: int32 | type: int8 | payload |
 * </pre>
 */
enum FrameType {
    /** The first frame in each direction: see {@link Handshake}. */
    HANDSHAKE,
    MESSAGE,
    PING,
    PONG,
    /** The sender's last frame. The receiver answers with its own, and both close. */
    GOODBYE,
    /** See {@link RingOffer}. */
    RING_OFFER,
    /** Ends the receiver's wait for I/O, because a {@link MessageRing} has messages for it. */
    WAKE_UP,
    /** In place of a handshake, the only frame in each direction: see {@link JoinExchange}. */
    JOIN,
    /** In place of a handshake and with its payload, any number of times: see {@link StallReporter}. */
    STALL;

    static final int HEADER_BYTES = Integer.BYTES + 1;
    private static final List<FrameType> ALL = List.of(values());

    static FrameType decode(byte typeByte) {
        if (typeByte < 0 || typeByte >= ALL.size()) {
            throw new ProtocolViolationException("unknown frame type " + typeByte);
        }
        return ALL.get(typeByte);
    }

    ByteBuf writeHeader(ByteBuf out, int payloadBytes) {
        return out.writeInt(payloadBytes).writeByte(ordinal());
    }
}
