package dev.untaint.simulator.workload;

/** The kinds of effects. */
public enum EffectType {
    /** Has no compensator. */
    PAYOUT,
    /** Has a compensator. */
    RESERVATION,
    /** Has a reconciler. Its payload is a decimal number, or empty for 0. */
    TRANSFER
}
