package dev.untaint.runtime.handler;

import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import org.jspecify.annotations.Nullable;

/** The steps of one call, as straight-line code on its handler's thread sees them. */
interface CallSteps {
    /** Returns the running step, or throws if the caller is not the handler or the call is over. */
    StepContext getStep();

    /** Ends the running step with {@code result}, and returns the next step. */
    StepContext suspend(StepResult result);

    /** Returns whether the steps themselves decide about an emit of a type that the service lacks. */
    default boolean checksEffectTypes() {
        return false;
    }

    default void setInExchange(boolean inExchange) {}

    /** The call has used a result that its record cannot restore. */
    default void markUnresumable() {}

    static void checkThread(@Nullable Thread handlerThread) {
        if (Thread.currentThread() != handlerThread) {
            throw new IllegalStateException(
                    "a context was used outside its call: only its handler's thread may use it");
        }
    }
}
