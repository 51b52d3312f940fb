package dev.untaint.model.replay;

import org.jspecify.annotations.Nullable;

/**
 * What the coordinator decides when a round is complete. Every engine must get each decision, before or with the next
 * end offset. A repetition does nothing.
 *
 * @param sequence counts the decisions of a run, from 1
 * @param pass the pass that ends, or that starts again
 * @param horizon the requests that stop at or before it are removed. If it is null, those that {@code pass} and later
 *     passes have removed are restored instead.
 * @param streak the passes before this decision in which only one engine had work
 */
public record PassDecision(int sequence, int pass, @Nullable StepOrder horizon, Streak streak) {
    /**
     * Consecutive passes that only the engine of {@code group} has worked on, as in a chain of stops. That engine may
     * end as many further <b>local passes</b> by itself. They are exact if no other engine gets work meanwhile, and the
     * next decision takes them back otherwise.
     */
    public record Streak(int group, int passCount) {
        public static final Streak NONE = new Streak(PassState.NO_GROUP, 0);

        /** Local passes that are taken back cost two decisions, so a short streak allows none. */
        private static final int MIN_PASS_COUNT = 3;

        /** The coordinator sees a chain's progress only between its local passes. */
        static final int MAX_PASS_COUNT = 512;

        public int getLocalPassLimit(int engineGroup) {
            return engineGroup == group && passCount >= MIN_PASS_COUNT ? passCount : 0;
        }
    }

    /**
     * The horizon of a pass in which new children sleep beyond the cut. It holds them and removes no request, since
     * their steps may have caused its stops. Any other decision withdraws those holds.
     */
    public static final StepOrder HOLD_HORIZON = StepOrder.MIN;

    /** Precedes the first decision. */
    public static final PassDecision NONE = new PassDecision(0, 1, null);

    public PassDecision(int sequence, int pass, @Nullable StepOrder horizon) {
        this(sequence, pass, horizon, Streak.NONE);
    }

    /** Returns the pass that runs after this decision. */
    public int getNextPass() {
        return horizon == null ? pass : pass + 1;
    }
}
