package dev.untaint.simulator.workload;

/** The kinds of effects. */
public enum EffectType {
    /** Has no compensator. */
    PAYOUT,
    /** Has a compensator. */
    RESERVATION
}
