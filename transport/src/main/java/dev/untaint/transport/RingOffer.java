package dev.untaint.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The payload of a {@link FrameType#RING_OFFER}: the sender's files that the receiver may write call messages to.
 *
 * <pre>
 * | flags file id: int64 | ring file id: int64 | ring index: int32 |
 * </pre>
 */
record RingOffer(long flagsFileId, long ringFileId, int ringIndex) {
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    static RingOffer decode(ByteBuf payload) {
        if (payload.readableBytes() != BYTES) {
            throw new ProtocolViolationException(
                    "a ring offer needs " + BYTES + " bytes, but has " + payload.readableBytes());
        }
        RingOffer offer = new RingOffer(payload.readLong(), payload.readLong(), payload.readInt());
        if (offer.ringIndex < 0 || offer.ringIndex >= ReadyFlags.RING_COUNT) {
            throw new ProtocolViolationException(
                    "ring index " + offer.ringIndex + " is outside 0.." + (ReadyFlags.RING_COUNT - 1));
        }
        return offer;
    }

    ByteBuf toFrame() {
        return FrameType.RING_OFFER
                .writeHeader(Unpooled.buffer(), BYTES)
                .writeLong(flagsFileId)
                .writeLong(ringFileId)
                .writeInt(ringIndex);
    }
}
