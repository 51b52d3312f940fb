package dev.untaint.transport;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The writing end of a ring that a peer has offered. Confined to the event loop. */
@SuppressWarnings("MustBeClosedChecker") // Each arena is closed by its owner's close method.
final class OutboundRing {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundRing.class);

    private final Arena arena;
    private final MessageRing ring;
    private final ReadyFlags flags;
    private final int ringIndex;
    private boolean hasUnsignaledMessages;

    private OutboundRing(RingOffer offer, Arena arena) throws IOException {
        this.arena = arena;
        ring = new MessageRing(SharedFiles.open(offer.ringFileId(), MessageRing.SEGMENT_BYTES, arena));
        flags = new ReadyFlags(SharedFiles.open(offer.flagsFileId(), ReadyFlags.SEGMENT_BYTES, arena));
        ringIndex = offer.ringIndex();
        SharedFiles.delete(offer.ringFileId());
    }

    /** Returns null if the files cannot be mapped, as when the peer has exited or runs as another user. */
    static @Nullable OutboundRing open(RingOffer offer) {
        Arena arena = Arena.ofConfined();
        try {
            return new OutboundRing(offer, arena);
        } catch (IOException e) {
            arena.close();
            LOG.debug("Cannot map the files of {}", offer, e);
            return null;
        }
    }

    /** See {@link MessageRing#tryWrite}. */
    boolean tryWrite(byte[] message, int length) {
        boolean written = ring.tryWrite(message, length);
        hasUnsignaledMessages |= written;
        return written;
    }

    /** Tells the reader of the messages so far, and returns true if the caller must wake it. */
    boolean signalReader() {
        boolean needsWakeUp = hasUnsignaledMessages && flags.markReady(ringIndex);
        hasUnsignaledMessages = false;
        return needsWakeUp;
    }

    void close() {
        arena.close();
    }
}
