package dev.untaint.model.selector;

/** The result of a selector, or of one of its terms, in three-valued logic. */
public enum Match {
    NO,
    /** It depends on what an earlier release or a replay has not recorded, or on expired steps. */
    UNKNOWN,
    YES;

    public static Match of(boolean matches) {
        return matches ? YES : NO;
    }

    public Match and(Match other) {
        return compareTo(other) <= 0 ? this : other;
    }

    public Match or(Match other) {
        return compareTo(other) >= 0 ? this : other;
    }

    public Match negate() {
        return this == UNKNOWN ? this : of(this == NO);
    }
}
