package dev.untaint.transport;

import java.util.function.DoubleSupplier;

/**
 * Spaces the turns of a busy event loop while the machine is short of CPU, like a network card's interrupt coalescing.
 * Events then arrive in batches, and their senders need not wake this thread: see journal/turn-pacing.md. Confined to
 * the event loop.
 *
 * <p>The interval grows with the time by which the loop's sleeps overrun, which is its wait for a core, and
 * with the {@link CpuShortage}, since sleeps also overrun beside idle cores. During a shortage, one minimal sleep per
 * window keeps the estimate current.
 *
 * <p>A window is paced only if the one before it had at least one event per interval, so a lightly loaded node adds no
 * latency. If the rate falls below that while paced, the delay itself may be the cause, as with a client that sends one
 * request at a time, and pacing pauses for several windows.
 *
 * <p>Up to {@link #SEQUENTIAL_EVENTS} per interval can be a light load, or a command that makes one call at a time. An
 * occasional unpaced window tells them apart, because only the command's rate rises in it.
 */
final class TurnPacer {
    private static final long WINDOW_NANOS = 50_000_000;
    private static final int PAUSE_WINDOWS = 8;
    private static final int SMOOTHING_WINDOWS = 8;
    private static final long PROBE_NANOS = 1_000;

    /** One call at a time causes up to this many events per turn: from its peer, and from the log. */
    private static final int SEQUENTIAL_EVENTS = 2;

    private static final int SEQUENTIAL_SPEEDUP = 3;

    /** The overrun on an idle machine: timer slack, and the wake-up of a halted core. */
    private static final long IDLE_OVERRUN_NANOS = 100_000;

    /** Slight contention gives a fixed share of the maximum, so latency does not follow each change in load. */
    private static final double PLATEAU_SHARE = 2.0 / 3;

    private static final int SLOPE_BELOW_PLATEAU = 64;
    private static final int SLOPE_ABOVE_PLATEAU = 16;

    private final long maxIntervalNanos;
    private final DoubleSupplier cpuShortage;
    private long intervalNanos;
    private long meanOverrunNanos;
    private long turnStartNanos;
    private long windowStartNanos;
    private long windowEventCount;
    private long windowOverrunNanos;
    private int windowSleepCount;
    private int pausedWindowCount;
    private int ambiguousWindowCount;
    private double unpacedEventsPerNano;
    private boolean probeDue;

    /** Creates a pacer; with a {@code maxIntervalNanos} of 0 it never delays. */
    TurnPacer(long maxIntervalNanos, DoubleSupplier cpuShortage, long nowNanos) {
        this.cpuShortage = cpuShortage;
        this.maxIntervalNanos = maxIntervalNanos;
        this.windowStartNanos = nowNanos;
        this.turnStartNanos = nowNanos;
    }

    /** Returns how long to sleep before polling again. */
    long getDelayNanos(long nowNanos) {
        return Math.max(probeDue ? PROBE_NANOS : 0, turnStartNanos + intervalNanos - nowNanos);
    }

    /** Records that a sleep took {@code overrunNanos} longer than requested. */
    void recordSleep(long overrunNanos) {
        probeDue = false;
        windowSleepCount++;
        // The upper bound keeps a garbage collection from looking like contention.
        windowOverrunNanos += Math.clamp(overrunNanos, 0, maxIntervalNanos);
    }

    void recordTurn(long startNanos, int eventCount) {
        turnStartNanos = startNanos;
        windowEventCount += eventCount;
        if (startNanos - windowStartNanos >= WINDOW_NANOS) {
            endWindow(startNanos - windowStartNanos);
            windowStartNanos = startNanos;
        }
    }

    private void endWindow(long windowNanos) {
        if (windowSleepCount > 0) {
            meanOverrunNanos += (windowOverrunNanos / windowSleepCount - meanOverrunNanos) / SMOOTHING_WINDOWS;
        }
        updatePause((double) windowEventCount / windowNanos);
        long waitNanos = Math.max(0, meanOverrunNanos - IDLE_OVERRUN_NANOS);
        long lowerNanos = Math.min(SLOPE_BELOW_PLATEAU * waitNanos, (long) (PLATEAU_SHARE * maxIntervalNanos));
        double shortage = windowEventCount * maxIntervalNanos > windowNanos ? cpuShortage.getAsDouble() : 0;
        long nextNanos = (long) (shortage * Math.clamp(SLOPE_ABOVE_PLATEAU * waitNanos, lowerNanos, maxIntervalNanos));
        intervalNanos = pausedWindowCount == 0 && windowEventCount * nextNanos > windowNanos ? nextNanos : 0;
        probeDue = shortage > 0;
        windowEventCount = 0;
        windowOverrunNanos = 0;
        windowSleepCount = 0;
    }

    private void updatePause(double eventsPerNano) {
        double eventsPerInterval = eventsPerNano * intervalNanos;
        if (intervalNanos == 0) {
            unpacedEventsPerNano = eventsPerNano;
            pausedWindowCount = Math.max(0, pausedWindowCount - 1);
            ambiguousWindowCount = 0;
        } else if (eventsPerInterval > SEQUENTIAL_EVENTS) {
            ambiguousWindowCount = 0;
        } else if (eventsPerInterval <= 1 || SEQUENTIAL_SPEEDUP * eventsPerNano < unpacedEventsPerNano) {
            pausedWindowCount = PAUSE_WINDOWS;
        } else if (++ambiguousWindowCount == PAUSE_WINDOWS) {
            pausedWindowCount = 1;
        }
    }
}
