package dev.untaint.core.record;

/** Why an effect or a write was not executed. The ordinals are part of the format. */
public enum WithheldKind {
    UNCHANGED_EFFECT,
    CHANGED_EFFECT,
    COMPENSATED_EFFECT,
    /** Only data of schema version 3 has this. */
    SUPERSEDED_WRITE,
    CONFLICTING_WRITE,
    NEW_EFFECT,
    /** The write was made, but after one of its own request that had followed it in the first run. */
    REORDERED_WRITE,
    /** A repair has cancelled the effect, but cannot undo its request, which is past the retention. */
    EXPIRED_REQUEST_EFFECT;

    public boolean isEffect() {
        return this != SUPERSEDED_WRITE && this != CONFLICTING_WRITE && this != REORDERED_WRITE;
    }

    /** Returns whether a person must decide about the effect. */
    public boolean needsSignOff() {
        return this == CHANGED_EFFECT
                || this == COMPENSATED_EFFECT
                || this == NEW_EFFECT
                || this == EXPIRED_REQUEST_EFFECT;
    }
}
