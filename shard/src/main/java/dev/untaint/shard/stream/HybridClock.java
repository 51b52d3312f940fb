package dev.untaint.shard.stream;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.StreamRecord;

/**
 * Creates the {@link Timestamps} of a shard. Owner thread only.
 *
 * <p>A record reserves a range of times before the first step that uses it. So a later owner of the stream, or of some
 * of its keys, continues after every durable step, and no step waits for a reservation. That owner's commands wait
 * until the cluster time has reached the range's end. Otherwise its timestamps would be ahead of all other shards', and
 * a replay would order the new calls of later requests before its acknowledged writes.
 */
public final class HybridClock {
    private static final long RESERVATION_MILLIS = 1_000;

    /** During a split, so that the new shard need not wait. */
    private static final long SHORT_RESERVATION_MILLIS = 10;

    /** A timestamp that is further ahead is ignored, so that no peer can exhaust the range. */
    private static final long MAX_LEAD_MILLIS = 365 * 86_400_000L;

    private final ShardContext context;
    private final StreamWriter stream;

    private long lastTimestamp;
    private long limitMillis;
    private long durableLimitMillis;
    private long plausibleTimestamp;
    private long reservationMillis = RESERVATION_MILLIS;
    private long restoredLimitMillis;

    /** A monotonic time. It bounds the wait if the cluster time has been set back. */
    private long waitEndMillis = Long.MIN_VALUE;

    HybridClock(ShardContext context, StreamWriter stream) {
        this.context = context;
        this.stream = stream;
    }

    public void restore(RecoveredState state) {
        limitMillis = state.timestampLimitMillis();
        durableLimitMillis = limitMillis;
        lastTimestamp = Math.max(lastTimestamp, Timestamps.createFirst(limitMillis));
        restoredLimitMillis = limitMillis;
        waitEndMillis = context.getMonotonicMillis() + RESERVATION_MILLIS;
    }

    /**
     * Returns whether commands must wait for the end of an earlier owner's reservation, at a monotonic time. A lead
     * beyond a reservation has another cause, and no short wait ends it.
     */
    public boolean isAheadOfTime(long nowMillis) {
        long leadMillis = nowMillis < waitEndMillis
                ? restoredLimitMillis - context.clusterClock.getMillis(nowMillis) - stream.clockLag.getMillis()
                : 0;
        return leadMillis > 0 && leadMillis <= RESERVATION_MILLIS;
    }

    /** May append a record. */
    public void setSplitting(boolean isSplitting) {
        reservationMillis = isSplitting ? SHORT_RESERVATION_MILLIS : RESERVATION_MILLIS;
        if (isSplitting) {
            releaseReservation();
        }
    }

    /** May append a record. */
    public long createTimestamp(long clusterMillis) {
        lastTimestamp = Timestamps.createNext(
                Math.max(lastTimestamp, Timestamps.createFirst(clusterMillis + stream.clockLag.getMillis()) - 1),
                context.info.id());
        if (Timestamps.getTimeMillis(lastTimestamp) >= limitMillis) {
            reserveUntil(Timestamps.getTimeMillis(lastTimestamp) + reservationMillis);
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

    /** Returns the unused part of the reservation, for which the next owner would wait. */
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
