package dev.untaint.model.repair;

/** What a repair does. The order of the constants is part of the stored format. */
public enum RepairKind {
    /** Removes the marked requests, and all that they have tainted. */
    REMOVE,
    /** Removes the marked requests, and runs the tainted ones again. */
    REPLAY,
    /** Restores the honest requests that its target repair has removed, and replays. */
    RESUBMIT,
    /** Like {@link #RESUBMIT}, and also restores the target's marked requests. */
    REVERT,
    /** Computes again what its target has changed, after a log group has lost that. It restores no request. */
    REAPPLY;

    /** Returns whether handlers run again. */
    public boolean replays() {
        return this != REMOVE;
    }

    /** Returns whether the repair names an earlier one, in place of a selector. */
    public boolean hasTarget() {
        return this == RESUBMIT || this == REVERT || this == REAPPLY;
    }
}
