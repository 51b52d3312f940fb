package dev.untaint.replication;

import java.util.concurrent.TimeUnit;

/**
 * Detects a leader that applies nothing although a follower has fsynced further entries, so its own disk or owner
 * thread hangs. Ratis commits nothing before the leader's own fsync, and its heartbeats would keep such a leader in
 * office. Disks that are all equally slow do not count. Confined to one appender's thread.
 */
final class LeaderStallDetector {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private long lastAppliedIndex = Long.MIN_VALUE;
    private long progressNanos;

    boolean isStalled(long appliedIndex, long followerMatchIndex) {
        long nowNanos = System.nanoTime();
        if (appliedIndex != lastAppliedIndex || followerMatchIndex <= appliedIndex) {
            lastAppliedIndex = appliedIndex;
            progressNanos = nowNanos;
        }
        return nowNanos - progressNanos > TIMEOUT_NANOS;
    }
}
