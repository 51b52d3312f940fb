package dev.untaint.shard.stream;

import dev.untaint.model.id.Timestamps;
import dev.untaint.protocol.environment.RemoteClock;

/**
 * Estimates how far a shard's cluster time lags by the delay of its acknowledgements. A round trip bounds that lag, but
 * does not show which direction is slow, so the process's wall clock decides within the bound. With a wrong wall clock,
 * a timestamp is at most as far ahead as the fastest recent commit took. Owner thread only.
 */
final class ClockLag {
    private final ShardContext context;

    /** Follows the negated upper bound of the cluster time, since a {@link RemoteClock} keeps the greatest sample. */
    private final RemoteClock negatedBound = new RemoteClock();

    private long lagMillis;

    ClockLag(ShardContext context) {
        this.context = context;
    }

    /** The cluster clock's last sample has come with the acknowledgement of an append from {@code createdMillis}. */
    void addRoundTrip(long createdMillis) {
        long now = context.getMonotonicMillis();
        long maxOffsetMillis = context.clusterClock.getLastSampleMillis() - createdMillis;
        negatedBound.addSample(now - maxOffsetMillis, now);
        long clusterMillis = context.clusterClock.getMillis(now);
        long maxLagMillis = now + (now - negatedBound.getMillis(now)) - clusterMillis;
        long wallLeadMillis = context.environment.clock().getWallMillis() - clusterMillis;
        lagMillis =
                wallLeadMillis < Timestamps.MAX_SKEW_MILLIS ? Math.max(0, Math.min(wallLeadMillis, maxLagMillis)) : 0;
    }

    long getMillis() {
        return lagMillis;
    }
}
