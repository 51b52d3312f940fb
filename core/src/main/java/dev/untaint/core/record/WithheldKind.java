package dev.untaint.core.record;

/** Why a resubmitted request did not execute an effect or a write. The ordinals are part of the format. */
public enum WithheldKind {
    UNCHANGED_EFFECT,
    CHANGED_EFFECT,
    COMPENSATED_EFFECT,
    SUPERSEDED_WRITE,
    CONFLICTING_WRITE;

    public boolean isEffect() {
        return this != SUPERSEDED_WRITE && this != CONFLICTING_WRITE;
    }

    /** Returns whether a person must decide about the effect. */
    public boolean needsSignOff() {
        return this == CHANGED_EFFECT || this == COMPENSATED_EFFECT;
    }
}
