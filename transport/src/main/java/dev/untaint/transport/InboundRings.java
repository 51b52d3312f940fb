package dev.untaint.transport;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rings in shared memory from which a shard reads call messages and acknowledgements, so that neither it nor a
 * sender on the same host makes a system call: see journal/shared-memory.md. Confined to the event loop.
 *
 * <p>A ring belongs to one connection, which still detects failures, wakes a blocked reader, and carries the messages
 * that do not fit. Connections beyond {@link ReadyFlags#RING_COUNT} get no ring.
 */
@SuppressWarnings("MustBeClosedChecker") // Each arena is closed by its owner's close method.
final class InboundRings implements PolledInput {
    private static final Logger LOG = LoggerFactory.getLogger(InboundRings.class);

    private final long flagsFileId = SharedFiles.createFileId();
    private final @Nullable Ring[] rings = new Ring[ReadyFlags.RING_COUNT];
    private final List<Ring> readyRings = new ArrayList<>();
    private @Nullable Arena flagsArena;
    /** Created with the first ring. */
    private @Nullable ReadyFlags flags;

    private boolean wakeUpRequested;
    private boolean failureLogged;

    /** Returns a new ring for {@code connection}, or null if there is no free index or no memory. */
    @Nullable Ring createRing(Connection connection) {
        int ringIndex = Arrays.asList(rings).indexOf(null);
        if (ringIndex < 0) {
            return null;
        }
        Arena arena = Arena.ofConfined();
        try {
            createFlags();
            var offer = new RingOffer(flagsFileId, SharedFiles.createFileId(), ringIndex);
            rings[ringIndex] = new Ring(connection, offer, arena);
            return rings[ringIndex];
        } catch (IOException e) {
            arena.close();
            if (!failureLogged) {
                failureLogged = true;
                LOG.warn(
                        "Calls stay on sockets, because a file in {} cannot be created: {}",
                        SharedFiles.DIRECTORY,
                        e.toString());
            }
            return null;
        }
    }

    @Override
    public int poll() {
        ReadyFlags current = flags;
        if (current == null) {
            return 0;
        }
        if (wakeUpRequested) {
            wakeUpRequested = false;
            current.cancelWakeUp();
        }
        for (int wordIndex = 0; wordIndex < ReadyFlags.WORD_COUNT; wordIndex++) {
            for (long bits = current.takeWord(wordIndex); bits != 0; bits &= bits - 1) {
                Ring ring = rings[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits)];
                // Each test misses the CPU's caches. In a loop of their own, those misses overlap.
                if (ring != null && ring.messages.hasMessage()) {
                    readyRings.add(ring);
                }
            }
        }
        int readyCount = readyRings.size();
        readyRings.forEach(Ring::readMessages);
        readyRings.clear();
        return readyCount;
    }

    @Override
    public boolean prepareToBlock() {
        wakeUpRequested = true;
        return flags == null || flags.prepareToBlock();
    }

    /** Call it after every ring is closed. */
    void close() {
        flags = null;
        if (flagsArena != null) {
            flagsArena.close();
            flagsArena = null;
            SharedFiles.delete(flagsFileId);
        }
    }

    private void createFlags() throws IOException {
        if (flagsArena == null) {
            flagsArena = Arena.ofConfined();
        }
        if (flags == null) {
            SharedFiles.deleteOrphans();
            flags = new ReadyFlags(SharedFiles.create(flagsFileId, ReadyFlags.SEGMENT_BYTES, flagsArena));
        }
    }

    /** The reading end of one connection's ring. */
    final class Ring {
        private final Connection connection;
        private final RingOffer offer;
        private final Arena arena;
        private final MessageRing messages;
        private boolean closed;

        private Ring(Connection connection, RingOffer offer, Arena arena) throws IOException {
            this.connection = connection;
            this.offer = offer;
            this.arena = arena;
            messages = new MessageRing(SharedFiles.create(offer.ringFileId(), MessageRing.SEGMENT_BYTES, arena));
        }

        RingOffer getOffer() {
            return offer;
        }

        /** Delivers at least the messages so far. The bound keeps a fast writer from starving the loop. */
        void readMessages() {
            long endPosition = messages.getPosition() + MessageRing.CAPACITY_BYTES;
            try {
                while (!closed && messages.getPosition() < endPosition) {
                    byte[] message = messages.read();
                    if (message == null) {
                        return;
                    }
                    connection.onRingMessage(message);
                }
            } catch (RuntimeException | OutOfMemoryError e) {
                // As for a socket's message, the sender learns of the loss from the disconnect.
                connection.fail(e);
            }
        }

        void close() {
            closed = true;
            rings[offer.ringIndex()] = null;
            arena.close();
            SharedFiles.delete(offer.ringFileId());
        }
    }
}
