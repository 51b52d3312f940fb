package dev.untaint.model.step;

import dev.untaint.model.record.Outcome;

/** An op failed, and with it the step. */
public final class StepException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Outcome outcome;

    public StepException(Outcome outcome, String message) {
        super(message, null, false, false);
        this.outcome = outcome;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    public CallOutput toOutput() {
        return CallOutput.createFailure(outcome, String.valueOf(getMessage()));
    }
}
