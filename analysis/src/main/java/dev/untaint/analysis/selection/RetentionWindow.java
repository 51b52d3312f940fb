package dev.untaint.analysis.selection;

/**
 * How far back a new repair reaches.
 *
 * @param retainedFromMillis the oldest time that a selector may name
 * @param defaultStartMillis the start of a selector that has none
 */
public record RetentionWindow(long retainedFromMillis, long defaultStartMillis) {
    /** A default start leaves this fraction of the retention for the repair's creation and for running requests. */
    private static final int MARGIN_DIVISOR = 50;

    private static final long MAX_MARGIN_MILLIS = 60_000;

    public static RetentionWindow of(long nowMillis, long retentionMillis) {
        long retainedFromMillis = Math.max(0, nowMillis - retentionMillis);
        return new RetentionWindow(
                retainedFromMillis, retainedFromMillis + Math.min(retentionMillis / MARGIN_DIVISOR, MAX_MARGIN_MILLIS));
    }

    /** Returns a window that also has the history which containments keep from {@code containedFromMillis} on. */
    public RetentionWindow extendTo(long containedFromMillis, RequestSource source) throws InterruptedException {
        return containedFromMillis >= defaultStartMillis
                ? this
                : new RetentionWindow(
                        Math.min(retainedFromMillis, source.findCoveredFromMillis(0)), containedFromMillis);
    }
}
