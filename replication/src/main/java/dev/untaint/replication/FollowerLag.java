package dev.untaint.replication;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a follower takes to apply what its leader has committed, from the leader's requests. A follower
 * that gets none is out of sync, however complete its log is. A leader records its own index, so it stays in sync
 * through a transfer of its leadership. Thread-safe.
 */
final class FollowerLag {
    /** If the other follower stops, commits wait for at most about the lag. This is below a shard's lease. */
    static final long MAX_INITIAL_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Applies once the follower is in sync, so that one pause of its state machine does not change its readiness. */
    static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The leader had committed {@code index} at {@code nanos}. */
    private record Sample(long index, long nanos) {}

    private @Nullable Sample pendingSample;
    private boolean isInSync;
    private long syncNanos;

    /** Records a request of the present leader, which began to arrive at {@code arrivalNanos}. */
    synchronized void recordRequest(long commitIndex, long arrivalNanos, long appliedIndex, long nowNanos) {
        checkPendingSample(appliedIndex, nowNanos);
        if (commitIndex <= appliedIndex || pendingSample == null) {
            pendingSample = new Sample(commitIndex, arrivalNanos);
            checkPendingSample(appliedIndex, nowNanos);
        }
    }

    synchronized boolean isInSync(long appliedIndex, long nowNanos) {
        checkPendingSample(appliedIndex, nowNanos);
        return isInSync;
    }

    private void checkPendingSample(long appliedIndex, long nowNanos) {
        if (pendingSample != null && pendingSample.index <= appliedIndex) {
            syncNanos = pendingSample.nanos;
            isInSync |= nowNanos - syncNanos <= MAX_INITIAL_LAG_NANOS;
            pendingSample = null;
        }
        isInSync &= nowNanos - syncNanos <= MAX_LAG_NANOS;
    }
}
