package dev.untaint.replication;

/**
 * Decides when a leader may try to transfer leadership: once the conditions for it have held without interruption.
 * Each attempt doubles that period, so a preferred replica that keeps losing leadership gets it less and less often.
 * Not thread-safe. A restart of the process resets the period.
 */
final class TransferSchedule {
    static final long MIN_STABLE_MILLIS = 5_000;
    static final long MAX_STABLE_MILLIS = 640_000;

    /** After this long without an attempt, the period is the shortest one again. */
    static final long RESET_MILLIS = 3_600_000;

    private long requiredStableMillis = MIN_STABLE_MILLIS;
    private boolean isStable;
    private long stableSinceMillis;
    private long lastAttemptMillis;

    /** Records whether the conditions hold at {@code nowMillis}. Returns true if an attempt is due, and counts it. */
    boolean recordCheck(boolean conditionsHold, long nowMillis) {
        if (!isStable) {
            stableSinceMillis = nowMillis;
        }
        isStable = conditionsHold;
        if (nowMillis - lastAttemptMillis >= RESET_MILLIS) {
            requiredStableMillis = MIN_STABLE_MILLIS;
        }
        if (!isStable || nowMillis - stableSinceMillis < requiredStableMillis) {
            return false;
        }
        isStable = false;
        lastAttemptMillis = nowMillis;
        requiredStableMillis = Math.min(2 * requiredStableMillis, MAX_STABLE_MILLIS);
        return true;
    }
}
