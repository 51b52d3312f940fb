package dev.untaint.core.record;

/** What a repair did about an effect of a member. */
public enum EffectStatus {
    CANCELLED,
    COMPENSATED,
    IRREVERSIBLE,
    UNKNOWN,
    COMPENSATION_FAILED
}
