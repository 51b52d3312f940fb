package dev.untaint.api;

/** The outcome of one call of a parallel group. */
@FunctionalInterface
public interface CallResult<O> {
    /**
     * Returns the call's output.
     *
     * @throws UntaintException if the call failed
     * @throws IllegalStateException if the group has not been joined
     */
    O get();
}
