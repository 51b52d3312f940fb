package dev.untaint.analysis.fold;

/**
 * The surviving adds and operations that a symbolic clean value applies to its base. Members only join, so for one
 * field, equal instances stand for the same writes.
 *
 * @param start inclusive
 * @param end exclusive
 */
public record PendingWrites(WritePosition start, WritePosition end, long count) {
    public static PendingWrites createEmpty(WritePosition start) {
        return new PendingWrites(start, start, 0);
    }

    /** Returns these writes and {@code addedCount} more, the last of which is at {@code last}. */
    public PendingWrites withWrites(WritePosition last, long addedCount) {
        return new PendingWrites(start, last.getSuccessor(), count + addedCount);
    }
}
