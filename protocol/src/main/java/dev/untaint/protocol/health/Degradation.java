package dev.untaint.protocol.health;

/** Whether a process has yielded a role for its own slowness, and has not been normal for long enough since. */
public final class Degradation {
    static final long RECOVERY_MILLIS = 5_000;

    private long slowMillis;
    private boolean isDegraded;

    public void recordMove(long nowMillis) {
        isDegraded = true;
        slowMillis = nowMillis;
    }

    /** {@code delayMillis} is what the process's own CPU or disk adds to a request. */
    public void onTick(long nowMillis, long delayMillis) {
        if (delayMillis >= HealthJudge.SLOW_MILLIS) {
            slowMillis = nowMillis;
        }
        isDegraded &= nowMillis - slowMillis < RECOVERY_MILLIS;
    }

    public boolean isDegraded() {
        return isDegraded;
    }
}
