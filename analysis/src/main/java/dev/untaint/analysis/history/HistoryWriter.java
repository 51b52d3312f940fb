package dev.untaint.analysis.history;

/** A history that the owner thread of a log group extends. No method waits for a disk. */
public interface HistoryWriter extends History {
    /** Appends the {@code records} of an append message. {@code timeMillis} is the leader's cluster time. */
    void append(int shardId, long firstPosition, byte[] records, long timeMillis);

    /** Allows the records before {@code offset} to be folded into their streams' base states, and then deleted. */
    void expire(long offset);

    /** Names the service of a copied stream, whose id is no shard's. It is not saved, and precedes the appends. */
    void registerStream(int streamId, String service);
}
