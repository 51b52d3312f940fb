package dev.untaint.control.group;

/**
 * Decides how long a replay engine collects input for its next call, and revisions for its next chunks. A message costs
 * far more than its content, and each call sends one to nearly every node that the engine works with.
 *
 * <p>Each interval is a small part of the time since the engine's round, pass or cut last changed, so a short round,
 * such as the fenced one, is hardly delayed. No result depends on them. Owner thread only.
 */
final class ReplayIntervals {
    static final long MAX_CALL_INTERVAL_MILLIS = 64;
    static final long MAX_REVISION_INTERVAL_MILLIS = 1_000;

    /** The engines slow down until each gets about one message in this time. */
    private static final long MILLIS_PER_SENDER = 3;

    /** A step of a serial chain brings a result or a reply, and perhaps another engine's window. */
    private static final int CHAIN_SENDERS = 2;

    private static final int CALL_INTERVAL_DIVISOR = 32;
    private static final int REVISION_INTERVAL_DIVISOR = 8;

    private long startMillis;
    private long senderCount;
    private long revisionMillis;

    /** The engine has a new round, pass or cut. */
    void restart(long nowMillis) {
        startMillis = nowMillis;
        senderCount = 0;
    }

    /** {@code count} engines and shards have contributed to the input of the call that starts. */
    void recordSenders(long count) {
        senderCount = count;
    }

    /** Returns the least time from the start of the last call to that of the next. */
    long getCallIntervalMillis(long nowMillis) {
        return Math.clamp(MILLIS_PER_SENDER * (senderCount - CHAIN_SENDERS), 0, getMaxDelayMillis(nowMillis));
    }

    /** Returns a delay that adds little to the round. */
    long getMaxDelayMillis(long nowMillis) {
        return Math.min((nowMillis - startMillis) / CALL_INTERVAL_DIVISOR, MAX_CALL_INTERVAL_MILLIS);
    }

    /** Returns whether the call that starts must drain all revisions. If so, the next interval begins. */
    boolean tryStartRevisionInterval(long nowMillis) {
        long intervalMillis = (nowMillis - startMillis) / REVISION_INTERVAL_DIVISOR;
        boolean isDue = nowMillis - revisionMillis >= Math.min(intervalMillis, MAX_REVISION_INTERVAL_MILLIS);
        revisionMillis = isDue ? nowMillis : revisionMillis;
        return isDue;
    }
}
