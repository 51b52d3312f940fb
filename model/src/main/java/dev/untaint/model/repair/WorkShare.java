package dev.untaint.model.repair;

/** The share of its full speed at which a repair may trace and sweep. */
public record WorkShare(int permille) {
    /** No repair works, so the shards measure their baseline. It limits nothing. */
    public static final WorkShare IDLE = new WorkShare(0);

    public static final WorkShare FULL = new WorkShare(1_000);

    /** Far below the time without progress after which a repair shows as blocked. */
    private static final long MAX_PAUSE_MILLIS = 1_000;

    public boolean isIdle() {
        return permille == 0;
    }

    public boolean isReduced() {
        return !isIdle() && permille < FULL.permille;
    }

    /** Returns the pause that must follow {@code workMillis} at full speed. */
    public long getPauseMillis(long workMillis) {
        return isIdle() ? 0 : Math.min(workMillis * (FULL.permille - permille) / permille, MAX_PAUSE_MILLIS);
    }

    public WorkShare multiply(double factor) {
        return new WorkShare((int) Math.min(permille * factor, FULL.permille));
    }
}
