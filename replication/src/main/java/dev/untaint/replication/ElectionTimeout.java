package dev.untaint.replication;

import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Extends the election timeout while votes take too long for it, as on slow disks, and restores it once there is a
 * leader. A peer that does not respond extends nothing. Thread-safe.
 *
 * <p>A leader also steps down after the maximum without a response. That helps no other replica to be elected, and with
 * one follower left, any stall of either would end the term. So a leader has a longer one.
 *
 * <p>Ratis reads the timeout anew for each wait, but has no setter. So this class writes the fields that hold it.
 */
final class ElectionTimeout {
    /** One stall of a disk extends the timeout to at most this. Each vote that starts after that may double it. */
    private static final long MAX_INITIAL_TIMEOUT_MILLIS = 4_000;

    private static final long MAX_TIMEOUT_MILLIS = 64_000;

    /** The voter may fsync a new term and then its vote, and each varies. */
    private static final int VOTE_DURATION_FACTOR = 2;

    private static final long LEADER_EXTENSION_MILLIS = 1_000;

    private final RaftProperties settings;
    private final DivisionProperties properties;
    private final LongSupplier nanoClock;
    private long lastExtensionNanos;
    private long minExtensionMillis;
    private volatile long maxExtensionMillis;
    private boolean wasLeader;

    /** Ratis takes the timeout of its first election from {@code settings}, and later ones from {@code properties}. */
    ElectionTimeout(RaftProperties settings, DivisionProperties properties) {
        this(settings, properties, System::nanoTime);
    }

    ElectionTimeout(RaftProperties settings, DivisionProperties properties, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastExtensionNanos = nanoClock.getAsLong();
        this.settings = settings;
        this.properties = properties;
    }

    /** Records how long a vote took, as its candidate or its voter saw it. Returns the timeout in milliseconds. */
    synchronized long recordVote(long durationNanos) {
        long nowNanos = nanoClock.getAsLong();
        long limitMillis = nowNanos - lastExtensionNanos < durationNanos
                ? MAX_INITIAL_TIMEOUT_MILLIS
                : Math.clamp(2 * getTimeoutMillis(), MAX_INITIAL_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        long requiredMillis = VOTE_DURATION_FACTOR * TimeUnit.NANOSECONDS.toMillis(durationNanos);
        long millis = Math.min(requiredMillis, limitMillis) - RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS;
        if (millis > minExtensionMillis) {
            extendMaximum(Math.max(millis, maxExtensionMillis));
            extendMinimum(millis);
            lastExtensionNanos = nowNanos;
        }
        return getTimeoutMillis();
    }

    private long getTimeoutMillis() {
        return RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS + minExtensionMillis;
    }

    /** Call it periodically. A leader that is not ready may still be storing its term, so it lowers no bound. */
    synchronized void setRole(boolean isLeader, boolean isReady) {
        if (!isLeader) {
            if (wasLeader) {
                extendMaximum(minExtensionMillis);
            }
        } else if (isReady && minExtensionMillis > 0) {
            extendMinimum(0);
        } else if (maxExtensionMillis < LEADER_EXTENSION_MILLIS
                || (isReady && maxExtensionMillis > LEADER_EXTENSION_MILLIS)) {
            extendMaximum(LEADER_EXTENSION_MILLIS);
        }
        wasLeader = isLeader;
    }

    /** Call it at each sign of another leader. It restores one bound per call, since Ratis reads them in turn. */
    void recordLeader() {
        if (maxExtensionMillis > 0) {
            synchronized (this) {
                if (minExtensionMillis > 0) {
                    extendMinimum(0);
                } else {
                    extendMaximum(0);
                }
            }
        }
    }

    private void extendMinimum(long millis) {
        minExtensionMillis = millis;
        TimeDuration timeout = RatisSettings.toDuration(RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS + millis);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, timeout);
        setField("rpcTimeoutMin", timeout);
    }

    private void extendMaximum(long millis) {
        maxExtensionMillis = millis;
        TimeDuration timeout = RatisSettings.toDuration(RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS + millis);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, timeout);
        setField("rpcTimeoutMax", timeout);
    }

    private void setField(String name, TimeDuration timeout) {
        try {
            Field field = properties.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(properties, timeout);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no writable field " + name, e);
        }
    }
}
