package dev.untaint.model.step;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;

/** Takes the outputs of one step. A check fails the step by throwing {@link StepException}. */
public interface StepSink {
    /** Returns the id of the step's next child request or effect, or 0 if none is available. */
    long createId();

    default long createChildId(String service, String key, String handler, long delayMillis) {
        return createId();
    }

    default long createEffectId(String type) {
        return createId();
    }

    default void checkSend(String service, String key, String handler, byte[] input) {}

    /** Returns 0 to add {@code emit} to the step's ops, and otherwise the effect id that the handler gets instead. */
    default long withholdEmit(Op.Emit emit) {
        return Ids.NONE;
    }

    /** Returns whether the ops get an emit for which {@link #withholdEmit} has returned an id, under that id. */
    default boolean keepsWithheldEmits() {
        return false;
    }

    /** Returns the size of what the log gets beside {@code emit}, if that is withheld. */
    default long getWithholdingBytes(Op.Emit emit) {
        return 0;
    }

    /** The handler has ended the step, whose {@link StepExecutor} has the ops. */
    void onStepEnded(StepResult result);
}
