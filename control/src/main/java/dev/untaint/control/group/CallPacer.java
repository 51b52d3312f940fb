package dev.untaint.control.group;

import dev.untaint.model.repair.WorkShare;

/** Keeps the background calls of one {@link RunDriver} within a {@link WorkShare}. Owner thread only. */
final class CallPacer {
    private final GroupTerm term;
    private final Runnable onPauseEnded;
    private long callStartMillis;
    private long callEndMillis;
    private boolean timerPending;

    CallPacer(GroupTerm term) {
        this(term, term.loop::requestRun);
    }

    CallPacer(GroupTerm term, Runnable onPauseEnded) {
        this.term = term;
        this.onPauseEnded = onPauseEnded;
    }

    void onCallStarted() {
        callStartMillis = term.node.getMonotonicMillis();
    }

    /** Returns the duration of the call. */
    long onCallEnded() {
        callEndMillis = term.node.getMonotonicMillis();
        return callEndMillis - callStartMillis;
    }

    long getMillisSinceCall() {
        return term.node.getMonotonicMillis() - callEndMillis;
    }

    /** Returns whether the next call must wait. {@code onPauseEnded} then runs at the end of the pause. */
    boolean isPausing(WorkShare share) {
        return isPausing(share, 0);
    }

    /** Like the other overload, but two calls also start at least {@code minIntervalMillis} apart. */
    boolean isPausing(WorkShare share, long minIntervalMillis) {
        long callMillis = callEndMillis - callStartMillis;
        long pauseMillis = Math.max(share.getPauseMillis(callMillis), minIntervalMillis - callMillis);
        long remainingMillis = callEndMillis + pauseMillis - term.node.getMonotonicMillis();
        if (pauseMillis == 0 || remainingMillis <= 0) {
            return false;
        }
        if (!timerPending) {
            timerPending = true;
            term.node.environment().clock().schedule(remainingMillis, () -> {
                timerPending = false;
                onPauseEnded.run();
            });
        }
        return true;
    }
}
