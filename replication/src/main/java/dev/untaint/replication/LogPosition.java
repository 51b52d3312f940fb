package dev.untaint.replication;

/**
 * Identifies an entry, and with it all earlier ones, among all histories that a log may have had.
 *
 * @param termId the random id that the leader of {@code term} has drawn, or 0 if the replica no longer has it
 */
public record LogPosition(long index, long term, long termId) {}
