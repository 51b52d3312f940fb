package dev.untaint.core.step;

import dev.untaint.core.record.Op;

/** Takes the outputs of one step. A check fails the step by throwing {@link StepException}. */
public interface StepSink {
    /** Returns the id of the step's next child request or effect, or 0 if none is available. */
    long createId();

    default void checkSend(String service, String key, String handler, byte[] input) {}

    default void checkWrite(Op.Write write) {}

    /** Returns false to leave {@code emit} out of the step's ops. */
    default boolean allowsEmit(Op.Emit emit) {
        return true;
    }

    /** The handler has ended the step, whose {@link StepExecutor} has the ops. */
    void onStepEnded(StepResult result);
}
