package dev.untaint.transport;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * One end of a ring buffer in shared memory, with one writing and one reading process. Each end is confined to its
 * event loop. Neither ever waits for the other, and a writer that crashes leaves no partial message.
 *
 * <pre>
 * | entries: {@value #CAPACITY_BYTES} bytes | read position: int64 |
 * entry: | length: int32 | message, padded to 4 bytes |
 * </pre>
 *
 * <p>A length of 0 follows the last entry, and {@link #WRAP} continues at offset 0. So there is no shared write
 * position, and a message touches only its own cache lines.
 */
final class MessageRing {
    static final int CAPACITY_BYTES = 16 << 10;
    static final int SEGMENT_BYTES = CAPACITY_BYTES + Long.BYTES;
    static final int MAX_MESSAGE_BYTES = CAPACITY_BYTES / 4;

    /** The reader publishes its position only after this many bytes, which still leaves room for any message. */
    private static final int PUBLISH_INTERVAL_BYTES = CAPACITY_BYTES / 4;

    private static final int WRAP = -1;
    private static final VarHandle INT = JAVA_INT.varHandle();
    private static final VarHandle LONG = JAVA_LONG.varHandle();

    private final MemorySegment segment;
    /** The bytes that this end has written or read. */
    private long position;
    /** The shared read position, as this end last read or wrote it. */
    private long sharedReadPosition;

    /** Creates an end of the ring in {@code segment}, which starts as {@link #SEGMENT_BYTES} zeros. */
    MessageRing(MemorySegment segment) {
        this.segment = segment;
    }

    /** Writes a non-empty message. Returns false if it exceeds {@link #MAX_MESSAGE_BYTES} or the free space. */
    boolean tryWrite(byte[] message, int length) {
        if (length > MAX_MESSAGE_BYTES) {
            return false;
        }
        long offset = getOffset(position);
        int entryBytes = getEntryBytes(length);
        boolean wraps = offset + entryBytes > CAPACITY_BYTES;
        long endPosition = position + (wraps ? CAPACITY_BYTES - offset : 0) + entryBytes;
        long requiredReadPosition = endPosition + Integer.BYTES - CAPACITY_BYTES;
        if (sharedReadPosition < requiredReadPosition) {
            sharedReadPosition = (long) LONG.getAcquire(segment, (long) CAPACITY_BYTES);
            if (sharedReadPosition < requiredReadPosition) {
                return false;
            }
        }
        long entryOffset = wraps ? 0 : offset;
        MemorySegment.copy(message, 0, segment, JAVA_BYTE, entryOffset + Integer.BYTES, length);
        INT.set(segment, getOffset(endPosition), 0);
        INT.setRelease(segment, entryOffset, length);
        if (wraps) {
            INT.setRelease(segment, offset, WRAP);
        }
        position = endPosition;
        return true;
    }

    /**
     * Returns the next message, or null if there is none.
     *
     * @throws ProtocolViolationException if the entry's length is invalid
     */
    byte @Nullable [] read() {
        long offset = getOffset(position);
        int length = (int) INT.getAcquire(segment, offset);
        if (length == 0) {
            return null;
        }
        if (length == WRAP) {
            position += CAPACITY_BYTES - offset;
            offset = 0;
            length = (int) INT.get(segment, offset);
        }
        if (length <= 0 || length > MAX_MESSAGE_BYTES || offset + getEntryBytes(length) > CAPACITY_BYTES) {
            throw new ProtocolViolationException("ring entry at offset " + offset + " has length " + length);
        }
        byte[] message = new byte[length];
        MemorySegment.copy(segment, JAVA_BYTE, offset + Integer.BYTES, message, 0, length);
        position += getEntryBytes(length);
        if (position - sharedReadPosition >= PUBLISH_INTERVAL_BYTES) {
            sharedReadPosition = position;
            LONG.setRelease(segment, (long) CAPACITY_BYTES, position);
        }
        return message;
    }

    boolean hasMessage() {
        return (int) INT.getAcquire(segment, getOffset(position)) != 0;
    }

    long getPosition() {
        return position;
    }

    private static long getOffset(long position) {
        return position & (CAPACITY_BYTES - 1);
    }

    private static int getEntryBytes(int length) {
        return Integer.BYTES + ((length + Integer.BYTES - 1) & -Integer.BYTES);
    }
}
