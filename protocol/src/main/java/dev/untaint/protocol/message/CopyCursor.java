package dev.untaint.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * How far a stream has been copied to another log group. It is valid on every replica of the source.
 *
 * @param offset the source's history is read from here, outside the phase {@link Phase#EXPIRED}
 * @param firstRetainedPosition the stream's first record that has not expired, once it is located
 * @param position the last position that the phase {@link Phase#EXPIRED} has used
 * @param basePosition the position of the base state that is copied, or 0
 * @param baseCursor present between two pages of the base state
 * @param basePageScale multiplies the size of those pages
 */
public record CopyCursor(
        Phase phase,
        long offset,
        long firstRetainedPosition,
        long position,
        long basePosition,
        byte @Nullable [] baseCursor,
        long basePageScale) {
    public static final CopyCursor START = new CopyCursor(Phase.LOCATING, 0, 0, 0, 0, null, 1);

    /** The phases, in order. */
    public enum Phase {
        /** Searches the first retained record. */
        LOCATING,
        /** Copies the base state, and the expired writes that are not folded into it yet. */
        EXPIRED,
        /** Copies the retained records, and then follows the tail. */
        RETAINED
    }

    public CopyCursor withOffset(Phase nextPhase, long nextOffset) {
        return new CopyCursor(
                nextPhase, nextOffset, firstRetainedPosition, position, basePosition, null, basePageScale);
    }

    /** Returns this cursor in the phase {@link Phase#EXPIRED}. */
    public CopyCursor withPosition(long nextPosition, long nextBasePosition, byte @Nullable [] nextBaseCursor) {
        return new CopyCursor(
                Phase.EXPIRED,
                offset,
                firstRetainedPosition,
                nextPosition,
                nextBasePosition,
                nextBaseCursor,
                basePageScale);
    }
}
