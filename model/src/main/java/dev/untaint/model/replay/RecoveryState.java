package dev.untaint.model.replay;

/** The part that one replay engine has in the replacement of failed engines. */
public enum RecoveryState {
    NONE,
    /** The engine replaces another. It computes from its peers' logs, and withholds its messages from them. */
    COMPUTING,
    /** Like {@link #COMPUTING}, but the engine has no work until it gets a message or may send its own. */
    BLOCKED,
    /**
     * The engine is idle, and has a binding from a failed engine that the successor has not replaced. If all engines
     * are quiescent, that binding cannot be validated, and the run must start again.
     */
    UNCONFIRMED;

    /** Returns whether the engine withholds messages, so that it cannot take part in the recovery of another. */
    public boolean isRecovering() {
        return this == COMPUTING || this == BLOCKED;
    }
}
