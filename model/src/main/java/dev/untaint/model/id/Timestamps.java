package dev.untaint.model.id;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The timestamps of steps, from a hybrid logical clock. Each is unique in the cluster. They increase along a stream's
 * positions, and along calls, replies and sends. The order of all steps is by epoch, and then by timestamp.
 *
 * <pre>
 *  62                         23 22       13 12        0
 * | milliseconds since 2026     | counter   | shard id  |
 * </pre>
 */
public final class Timestamps {
    /** The timestamp of a step of format version 1. */
    public static final long NONE = 0;

    /** The cluster times of two nodes differ by less than this. */
    public static final long MAX_SKEW_MILLIS = 1_000;

    static final int TIME_SHIFT = 23;
    public static final long SUFFIX_MASK = (1L << TIME_SHIFT) - 1;

    private Timestamps() {}

    /** Returns the least timestamp of {@code timeMillis}. */
    public static long createFirst(long timeMillis) {
        return Math.max(0, timeMillis - Ids.START_MILLIS) << TIME_SHIFT;
    }

    /** Returns the timestamp of {@code shardId} with the next counter after that of {@code timestamp}. */
    public static long createNext(long timestamp, int shardId) {
        return (timestamp | (NodeIds.MAX_SHARDS - 1)) + 1 + shardId;
    }

    /** Returns the timestamp that is {@code millis} later, or about the greatest one if that overflows. */
    public static long addMillis(long timestamp, long millis) {
        return timestamp + (Math.min(millis, (Long.MAX_VALUE - timestamp) >>> TIME_SHIFT) << TIME_SHIFT);
    }

    /**
     * Returns the end of a sleep of {@code millis} that only a replay makes. Its counter and shard id are a hash of
     * {@code requestId}, since those of {@code timestamp} would often equal another request's in that millisecond.
     */
    public static long deriveWakeup(long timestamp, long millis, long requestId) {
        return (addMillis(timestamp, millis) & ~SUFFIX_MASK) | (HashCommon.murmurHash3(requestId) & SUFFIX_MASK);
    }

    public static long getTimeMillis(long timestamp) {
        return (timestamp >>> TIME_SHIFT) + Ids.START_MILLIS;
    }

    /** Orders any two steps. Every step before a cutover precedes every step after it. */
    public static int compare(int leftEpoch, long leftTimestamp, int rightEpoch, long rightTimestamp) {
        return leftEpoch != rightEpoch
                ? Integer.compare(leftEpoch, rightEpoch)
                : Long.compare(leftTimestamp, rightTimestamp);
    }
}
