package dev.untaint.control.group;

import dev.untaint.analysis.trace.closure.PhaseTimes;

/** Where the elapsed time of a {@link TracerDriver} went. Not thread-safe. */
final class TracerTimes {
    final PhaseTimes phases = new PhaseTimes();
    long callCount;

    /** From the submission of each call to its callback. */
    long callMillis;

    /** Between calls, as the work share demanded. */
    long pausedMillis;

    /** Between calls, without input. */
    long idleMillis;

    @Override
    public String toString() {
        return "idle=" + idleMillis + " paused=" + pausedMillis + " hand_off="
                + (callMillis - phases.getElapsedMillis()) + " " + phases + " (elapsed/all threads) in " + callCount
                + " calls";
    }
}
