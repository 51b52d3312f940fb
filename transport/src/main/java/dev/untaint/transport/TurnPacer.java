package dev.untaint.transport;

/**
 * Spaces the turns of a busy event loop, like a network card's interrupt coalescing. Events then arrive in batches, and
 * their senders need not wake this thread: see journal/turn-pacing.md. Confined to the event loop.
 *
 * <p>A window is paced only if the one before it had at least one event per interval, so a lightly loaded node adds no
 * latency. If the rate falls below that while paced, the delay itself may be the cause, as with a client that sends one
 * request at a time, and pacing pauses for several windows.
 */
final class TurnPacer {
    private static final int INTERVALS_PER_WINDOW = 200;
    private static final int PAUSE_WINDOWS = 8;

    private final long intervalNanos;
    private long turnStartNanos;
    private long windowStartNanos;
    private long windowEventCount;
    private int pausedWindowCount;
    private boolean paced;

    /** Creates a pacer; with an {@code intervalNanos} of 0 it never delays. */
    TurnPacer(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        this.windowStartNanos = nowNanos;
    }

    /** Returns how long to sleep before polling again. */
    long getDelayNanos(long nowNanos) {
        return paced ? Math.max(0, turnStartNanos + intervalNanos - nowNanos) : 0;
    }

    void recordTurn(long startNanos, int eventCount) {
        turnStartNanos = startNanos;
        windowEventCount += eventCount;
        long windowNanos = startNanos - windowStartNanos;
        if (windowNanos < INTERVALS_PER_WINDOW * intervalNanos) {
            return;
        }
        boolean busy = windowEventCount * intervalNanos > windowNanos;
        pausedWindowCount = paced && !busy ? PAUSE_WINDOWS : Math.max(0, pausedWindowCount - 1);
        paced = busy && pausedWindowCount == 0;
        windowStartNanos = startNanos;
        windowEventCount = 0;
    }
}
