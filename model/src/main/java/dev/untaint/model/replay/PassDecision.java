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
 */
public record PassDecision(int sequence, int pass, @Nullable StepOrder horizon) {
    /**
     * The horizon of a pass in which new children sleep beyond the cut. It holds them and removes no request, since
     * their steps may have caused its stops. Any other decision withdraws those holds.
     */
    public static final StepOrder HOLD_HORIZON = StepOrder.MIN;

    /** Precedes the first decision. */
    public static final PassDecision NONE = new PassDecision(0, 1, null);

    /** Returns the pass that runs after this decision. */
    public int getNextPass() {
        return horizon == null ? pass : pass + 1;
    }
}
