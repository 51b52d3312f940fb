package dev.untaint.shard.stream;

import dev.untaint.model.id.Ids;
import dev.untaint.protocol.environment.Leases;

/**
 * Creates ids whose times never decrease, and lie within the reservation that the stream has made durable. So they are
 * unique across crashes. Thread-safe, because handlers draw ids for their sends and emits.
 */
public final class IdGenerator {
    /** Covers a lease, and ends before a crashed owner's stream can be opened again, so the next id is not ahead. */
    public static final long RESERVATION_MILLIS = Leases.EXPIRY_MILLIS - 1;
    /** A step starts only with this much reservation left, which is 102,400 ids. */
    private static final long MARGIN_MILLIS = 200;

    private final int shardId;
    private long lastMillis = Ids.START_MILLIS;
    private int nextSequence = Ids.SEQUENCE_COUNT;
    private long limitMillis;
    private int forkCount;
    private long forkLimitMillis;

    IdGenerator(int shardId) {
        this.shardId = shardId;
    }

    /** Returns {@link Ids#NONE} if the reservation is used up. */
    public synchronized long createId(long clusterMillis, boolean query) {
        if (lastMillis <= forkLimitMillis && nextSequence % 2 != forkCount % 2) {
            nextSequence++;
        }
        long millis = Math.max(
                Math.min(clusterMillis, limitMillis - MARGIN_MILLIS),
                nextSequence < Ids.SEQUENCE_COUNT ? lastMillis : lastMillis + 1);
        if (millis > limitMillis) {
            return Ids.NONE;
        }
        if (millis > lastMillis) {
            lastMillis = millis;
            nextSequence = millis <= forkLimitMillis ? forkCount % 2 : 0;
        }
        return Ids.create(millis, shardId, query, nextSequence++);
    }

    /**
     * Keeps the effect ids up to {@code limitMillis} distinct from those of the cluster that this one was restored
     * from, which draws from the same clock. They have the query bit, which no other effect id has. If that cluster is
     * a restored one too, the parity of the sequence differs.
     */
    public synchronized void setFork(int count, long limitMillis) {
        forkCount = count;
        forkLimitMillis = limitMillis;
    }

    /** {@code id} is a result of {@link #createId} that is not a query's. */
    public synchronized long toEffectId(long id) {
        return id != Ids.NONE && Ids.getTimeMillis(id) <= forkLimitMillis ? id | Ids.SEQUENCE_COUNT : id;
    }

    public synchronized boolean hasCapacity() {
        return lastMillis + MARGIN_MILLIS <= limitMillis;
    }

    /** Makes all further ids later than {@code millis}. */
    public synchronized void skipPast(long millis) {
        if (millis >= lastMillis) {
            lastMillis = millis;
            nextSequence = Ids.SEQUENCE_COUNT;
        }
    }

    public synchronized long getLastMillis() {
        return lastMillis;
    }

    /** Returns a time before which neither this process nor a later owner creates an id. */
    public synchronized long getFloorMillis() {
        return Math.min(lastMillis, limitMillis);
    }

    /** Returns the limit that the next append asks for. */
    synchronized long getRequestedLimitMillis(long clusterMillis) {
        return Math.max(clusterMillis + RESERVATION_MILLIS, lastMillis + 2 * MARGIN_MILLIS);
    }

    public synchronized void setLimitMillis(long limitMillis) {
        this.limitMillis = limitMillis;
    }
}
