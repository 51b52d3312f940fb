package dev.untaint.model.record;

/** Why an effect or a write was not executed. The ordinals are part of the format. */
public enum WithheldKind {
    UNCHANGED_EFFECT,
    CHANGED_EFFECT,
    COMPENSATED_EFFECT,
    /** Only data of schema version 3 has this. */
    SUPERSEDED_WRITE,
    CONFLICTING_WRITE,
    NEW_EFFECT,
    /**
     * The write was made, but in another order within its own request than in the first run. An empty field name
     * denotes a step whose wait for a previous write timed out, and that then did not write the field.
     */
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
