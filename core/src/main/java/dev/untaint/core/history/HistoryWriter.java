package dev.untaint.core.history;

/** A history that the owner thread of a log group extends. Neither method waits for a disk. */
public interface HistoryWriter extends History {
    /** Appends the {@code records} of an append message. {@code timeMillis} is the leader's cluster time. */
    void append(int shardId, long firstPosition, byte[] records, long timeMillis);

    /** Allows the records before {@code offset} to be folded into their streams' base states, and then deleted. */
    void expire(long offset);
}
