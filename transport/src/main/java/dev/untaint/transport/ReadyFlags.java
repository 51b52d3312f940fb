package dev.untaint.transport;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * One cache line of shared memory that tells a node which of its inbound {@link MessageRing rings} have messages.
 * Thread-safe and lock-free, so a paused or crashed writer delays no other.
 *
 * <pre>
 * | reader is blocked: int64 | one bit per ring: {@value #WORD_COUNT} x int64 |
 * </pre>
 *
 * <p>The reader sets its flag and then reads the bits; a writer sets its bit and then reads the flag. So at least one
 * of them sees the other. If a writer crashes before it has woken the reader, the reader's next timer does.
 */
final class ReadyFlags {
    static final int WORD_COUNT = 4;
    static final int RING_COUNT = WORD_COUNT * Long.SIZE;
    static final int SEGMENT_BYTES = (1 + WORD_COUNT) * Long.BYTES;

    private static final long BLOCKED_OFFSET = 0;
    private static final VarHandle LONG = JAVA_LONG.varHandle();

    private final MemorySegment segment;

    ReadyFlags(MemorySegment segment) {
        this.segment = segment;
    }

    /** Marks a ring as ready, and returns true if the caller must wake the reader. */
    boolean markReady(int ringIndex) {
        long _ = (long) LONG.getAndBitwiseOr(segment, getWordOffset(ringIndex / Long.SIZE), 1L << ringIndex);
        return (long) LONG.getVolatile(segment, BLOCKED_OFFSET) != 0
                && (long) LONG.getAndSet(segment, BLOCKED_OFFSET, 0L) != 0;
    }

    /** Clears one word of bits, and returns it. */
    long takeWord(int wordIndex) {
        return getWord(wordIndex) == 0 ? 0 : (long) LONG.getAndSet(segment, getWordOffset(wordIndex), 0L);
    }

    /** Asks writers for a wake-up, and returns false if a ring is ready already. */
    boolean prepareToBlock() {
        LONG.setVolatile(segment, BLOCKED_OFFSET, 1L);
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            if (getWord(wordIndex) != 0) {
                return false;
            }
        }
        return true;
    }

    void cancelWakeUp() {
        LONG.setRelease(segment, BLOCKED_OFFSET, 0L);
    }

    private long getWord(int wordIndex) {
        return (long) LONG.getVolatile(segment, getWordOffset(wordIndex));
    }

    private static long getWordOffset(int wordIndex) {
        return (1L + wordIndex) * Long.BYTES;
    }
}
