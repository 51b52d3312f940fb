package dev.untaint.oracle.replay;

/** What a repair may do only with a confirmation. */
public enum Risk {
    KEEPS_PINNED_WRITE,
    /** It compensates an effect, while an emit of that type is held or changed, or any child is held. */
    COMPENSATES_EFFECT,
    MOVES_REQUEST,
    RUNS_OTHER_CODE
}
