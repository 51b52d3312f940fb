package dev.untaint.core.record;

/** What a repair did about an effect of a member. */
public enum EffectStatus {
    CANCELLED,
    COMPENSATED,
    IRREVERSIBLE,
    UNKNOWN,
    COMPENSATION_FAILED;

    /** Returns whether the outside world is known to be as it would be without the effect. */
    public boolean isReversed() {
        return this == CANCELLED || this == COMPENSATED;
    }
}
