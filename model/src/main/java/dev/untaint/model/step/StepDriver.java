package dev.untaint.model.step;

import org.jspecify.annotations.Nullable;

/** Supplies the steps of a call that runs in a replay. They need no lock, and none waits for anything. */
public interface StepDriver {
    /**
     * Returns the next step, or null if the call is over. The previous step must have {@link StepContext#end
     * ended}.
     */
    @Nullable StepContext startStep();

    /** Reports that the running step could not parse a value, or not pass one because it would not read back. */
    default void onValueRefused() {}

    /** Runs {@code execution}, which must end each step before {@link Execution#resume} returns. */
    default void runExecution(Execution execution) {
        for (StepContext step; (step = startStep()) != null; ) {
            execution.resume(step);
        }
        execution.abort();
        execution.release();
    }
}
