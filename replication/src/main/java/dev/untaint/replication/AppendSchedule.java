package dev.untaint.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Decides when a leader sends requests to its followers. Not thread-safe. journal/commit-path.md has the measurements.
 *
 * <p>A commit needs one follower, and a request costs about the same CPU whatever its size. So each new entry goes to
 * one follower at once, in a <b>turn</b>, and the other follower gets the entries in batches. If an entry is not
 * replicated in time, the next turn starts regardless, and goes to the other follower. That covers a follower that is
 * slow or down, and keeps two requests in flight on a slow network.
 */
final class AppendSchedule {
    static final long TURN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

    /** Turns are spaced in proportion to their commands and to the shortage of CPU, so that commands share an entry. */
    static final long MAX_TURN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long TURN_INTERVAL_PER_COMMAND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final DoubleSupplier cpuShortage;
    private long logEndIndex;
    private long replicatedEndIndex;
    private long turnStartNanos;
    private long turnIntervalNanos;

    /** {@code cpuShortage} is from 0 to 1. */
    AppendSchedule(long nowNanos, DoubleSupplier cpuShortage) {
        this.cpuShortage = cpuShortage;
        turnStartNanos = nowNanos - TURN_TIMEOUT_NANOS;
    }

    /** The leader's log has the entries before {@code endIndex}. */
    void recordAppended(long endIndex) {
        logEndIndex = Math.max(logEndIndex, endIndex);
    }

    /** A follower has fsynced the entries before {@code endIndex}. Returns whether it is the first that has. */
    boolean recordReplicated(long endIndex) {
        boolean isFirst = endIndex > replicatedEndIndex;
        replicatedEndIndex = Math.max(replicatedEndIndex, endIndex);
        return isFirst;
    }

    void recordTurn(long nowNanos, int commandCount) {
        turnStartNanos = nowNanos;
        long fullNanos = Math.clamp((commandCount - 1) * TURN_INTERVAL_PER_COMMAND_NANOS, 0, MAX_TURN_INTERVAL_NANOS);
        turnIntervalNanos = fullNanos == 0 ? 0 : (long) (fullNanos * cpuShortage.getAsDouble());
    }

    boolean hasUnreplicatedEntries() {
        return replicatedEndIndex < logEndIndex;
    }

    /** Returns the earliest start of the next turn. */
    long getTurnDueNanos() {
        return turnStartNanos + (hasUnreplicatedEntries() ? TURN_TIMEOUT_NANOS : turnIntervalNanos);
    }

    /** Returns when a follower without a turn gets its next batch or heartbeat. */
    long getRequestDueNanos(long nextIndex, long lastSendNanos) {
        return lastSendNanos + (nextIndex < logEndIndex ? BATCH_INTERVAL_NANOS : HEARTBEAT_INTERVAL_NANOS);
    }
}
