package dev.untaint.oracle;

/** The properties that the oracle verifies. */
public enum Check {
    /** Positions increase, a key has one owner, and every recorded observation follows from the earlier steps. */
    HISTORY,
    /** An acknowledged command is in the history. */
    ACKNOWLEDGEMENT,
    /** Each shard activates each repair once, in order. */
    ACTIVATION,
    /** Rule 1: the closure holds every match of the selector, and only matches are reported as marked. */
    MARKED,
    /** Rule 2: the closure holds every child request of a member. */
    CLOSED_UNDER_SEND,
    /** Rule 3: every surviving command observes the same without the closure. */
    CLOSED_UNDER_OBSERVATION,
    /** Rule 4: every member has a reason that goes back to a marked request, and is listed once. */
    JUSTIFIED,
    /** No member has a step after the activation of its repair. */
    LATE_STEP,
    /** The reported changes are the differences between the histories with and without the closure. */
    CHANGES,
    /** The shards hold the values of the history without the closures. */
    FINAL_VALUES,
    /** The reported outcomes and outputs are those of the corrected history. */
    RESPONSES,
    /** The children that are pending after a cutover are those that the corrected history sends and does not run. */
    CHILDREN,
    /** Effects are paired, held, reconciled and executed as the corrected history demands. */
    EFFECTS,
    /** Each marked write to a pinned field is reported. */
    PINS
}
