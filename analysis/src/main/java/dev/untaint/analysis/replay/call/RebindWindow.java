package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.state.CallData;

/**
 * The number of steps whose callees a call gives new inputs at once. If each input follows from the previous reply, a
 * rerun changes all later inputs, and only the first of them finally. So the window narrows while replies invalidate
 * the call's reruns, and widens while they do not. A call with a postponed input awaits another callee or a rerun, so
 * no result depends on this.
 */
final class RebindWindow {
    private static final int MIN_STEPS = 2;
    private static final int HALVINGS_PER_MISS = 2;

    /** A shifted reply is first predicted after two misses. */
    private static final int FREE_HALVINGS = 2 * HALVINGS_PER_MISS;

    private RebindWindow() {}

    static int getStepCount(CallData data, int totalStepCount) {
        return Math.max(MIN_STEPS, totalStepCount >> Math.max(0, data.windowHalvings - FREE_HALVINGS));
    }

    /** A reply has invalidated the rerun. */
    static void narrowWindow(CallData data) {
        int maxHalvings = FREE_HALVINGS + Integer.SIZE - Integer.numberOfLeadingZeros(data.placed.size());
        data.windowHalvings = Math.min(maxHalvings, data.windowHalvings + HALVINGS_PER_MISS);
    }

    /** The call is valid so far, and has postponed an input. */
    static void widenWindow(CallData data) {
        data.windowHalvings = Math.max(0, data.windowHalvings - 1);
    }
}
