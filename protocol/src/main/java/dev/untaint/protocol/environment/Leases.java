package dev.untaint.protocol.environment;

/** The timing of a shard's lease on its stream. */
public final class Leases {
    /** A shard creates an append at least this often. */
    public static final long HEARTBEAT_MILLIS = 250;

    /** An acknowledged append lets the shard answer for this long after it created the append. */
    public static final long DURATION_MILLIS = 1_000;

    /** The group takes a lease as ended this long after it received the last append. The margin covers clock drift. */
    public static final long EXPIRY_MILLIS = 1_300;

    /** Bounds what a shard adds to both times while its commits are slow. */
    public static final int MAX_EXTENSION_MILLIS = 2_000;

    /** An owner that sends nothing for longer loses its stream, unless it reports a stall. */
    public static final long MAX_EXPIRY_MILLIS = getExpiryMillis(MAX_EXTENSION_MILLIS);

    /** A task may block an event loop, or compute on it, for this long, which is a step's timeout. */
    public static final long MAX_TASK_MILLIS = 10_000;

    /** An owner that reports a stall of its event loop keeps its stream for at most this long, on starved cores too. */
    public static final long MAX_STALL_MILLIS = 60_000;

    private Leases() {}

    /** Returns {@link #EXPIRY_MILLIS} for a lease that is extended by {@code extensionMillis}. */
    public static long getExpiryMillis(int extensionMillis) {
        return EXPIRY_MILLIS + Math.clamp(extensionMillis, 0, MAX_EXTENSION_MILLIS) * 9L / 8;
    }
}
