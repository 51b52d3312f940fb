package dev.untaint.shard.stream;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord;

/**
 * Creates the {@link Timestamps} of a shard. Owner thread only.
 *
 * <p>A record reserves a range of times before the first step that uses it. So a later owner of the stream, or of some
 * of its keys, continues after every durable step, and no step waits for a reservation.
 */
public final class HybridClock {
    private static final long RESERVATION_MILLIS = 1_000;
    /** A timestamp that is further ahead is ignored, so that no peer can exhaust the range. */
    private static final long MAX_LEAD_MILLIS = 365 * 86_400_000L;

    private final ShardContext context;
    private final StreamWriter stream;

    private long lastTimestamp;
    private long limitMillis;
    private long durableLimitMillis;
    private long plausibleTimestamp;

    HybridClock(ShardContext context, StreamWriter stream) {
        this.context = context;
        this.stream = stream;
    }

    public void restore(RecoveredState state) {
        limitMillis = state.timestampLimitMillis();
        durableLimitMillis = limitMillis;
        lastTimestamp = Math.max(lastTimestamp, Timestamps.createFirst(limitMillis));
    }

    /** May append a record. */
    public long createTimestamp(long clusterMillis) {
        lastTimestamp = Timestamps.createNext(
                Math.max(lastTimestamp, Timestamps.createFirst(clusterMillis) - 1), context.info.id());
        if (Timestamps.getTimeMillis(lastTimestamp) >= limitMillis) {
            reserveUntil(Timestamps.getTimeMillis(lastTimestamp) + RESERVATION_MILLIS);
        }
        return lastTimestamp;
    }

    /** Returns an upper bound of all timestamps that the shard has created or observed. */
    public long getTimestamp() {
        return lastTimestamp;
    }

    /** Returns a lower bound of every future result of {@link #getTimestamp}, also after a crash or a split. */
    public long getDurableTimestamp() {
        return Math.min(lastTimestamp, Timestamps.createFirst(durableLimitMillis));
    }

    /** Makes all further timestamps greater than {@code timestamp}. Returns false if that is not plausible. */
    public boolean observeTimestamp(long timestamp) {
        if (timestamp > plausibleTimestamp) {
            long nowMillis = Math.max(
                    context.getClusterMillis(), context.environment.clock().getWallMillis());
            plausibleTimestamp = Timestamps.createFirst(nowMillis + MAX_LEAD_MILLIS);
            if (timestamp > plausibleTimestamp) {
                return false;
            }
        }
        lastTimestamp = Math.max(lastTimestamp, timestamp);
        return true;
    }

    /** Like {@link #observeTimestamp}, also for every later owner that has the next record. May append a record. */
    public void observeDurably(long timestamp) {
        if (observeTimestamp(timestamp) && timestamp >= Timestamps.createFirst(limitMillis)) {
            reserveUntil(Timestamps.getTimeMillis(timestamp) + 1);
        }
    }

    /**
     * Returns the unused part of the reservation, before the stream is released. Otherwise the next owner would be
     * ahead of all other shards, and a replay would order its requests' new calls after later requests.
     */
    public void releaseReservation() {
        long endMillis = Timestamps.getTimeMillis(lastTimestamp) + 1;
        if (endMillis < limitMillis) {
            reserveUntil(endMillis);
        }
    }

    private void reserveUntil(long endMillis) {
        limitMillis = endMillis;
        stream.runWhenDurable(
                stream.append(new StreamRecord.TimestampsReserved(endMillis)), () -> durableLimitMillis = endMillis);
    }
}
