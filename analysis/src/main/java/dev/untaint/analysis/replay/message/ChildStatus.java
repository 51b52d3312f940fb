package dev.untaint.analysis.replay.message;

/** What the corrected history does with a child request. */
public enum ChildStatus {
    /** It is sent, and has an original or stays pending or held. */
    SENT,
    UNSENT,
    /** It is a new child that is due before the cutover, and runs in the pass. */
    DUE,
    /** It is a new child that this repair holds. */
    HELD,
    /** It would be a new child, but the selector of this repair matches its send. */
    MARKED,
    /** It would be a new child, but the selector of an earlier, unreverted repair matches its send. */
    RETAINED
}
