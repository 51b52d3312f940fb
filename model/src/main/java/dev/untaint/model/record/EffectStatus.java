package dev.untaint.model.record;

/** What a repair did about an effect of a member. */
public enum EffectStatus {
    CANCELLED,
    COMPENSATED,
    IRREVERSIBLE,
    UNKNOWN,
    COMPENSATION_FAILED,
    /** It is paired with an emit that has its payload. */
    UNCHANGED,
    /** It was attempted, and its emit has another payload, which is not executed. */
    CHANGED,
    /** An emit has no effect, and gets one only if an operator releases it. */
    HELD;

    /** Returns whether an effect that is still in the outbox leaves it with this status. */
    public boolean endsPendingEffect() {
        return this == CANCELLED || this == UNKNOWN;
    }

    /** Returns whether the outside world is known to be as it would be without the effect. */
    public boolean isReversed() {
        return this == CANCELLED || this == COMPENSATED;
    }
}
