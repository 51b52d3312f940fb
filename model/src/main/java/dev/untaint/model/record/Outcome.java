package dev.untaint.model.record;

/** How a call ended. Records hold the ordinal. */
public enum Outcome {
    OK,
    INVALID_REQUEST,
    REQUEST_UNDONE,
    HANDLER_FAILED,
    OVERLOADED,
    /** The call and its callees have written, sent and emitted nothing, and never will. */
    UNAVAILABLE,
    PRINCIPAL_CONTAINED,
    /** A node or a wait failed, and the call or its callees may have written, sent or emitted, or may yet do so. */
    OUTCOME_UNKNOWN;

    /** Returns the outcome of a call that could not be completed. */
    public static Outcome ofInterruption(boolean mayHaveOutputs) {
        return mayHaveOutputs ? OUTCOME_UNKNOWN : UNAVAILABLE;
    }

    public boolean isInterruption() {
        return this == UNAVAILABLE || this == OUTCOME_UNKNOWN;
    }
}
