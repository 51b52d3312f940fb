package dev.untaint.benchmarks.workload;

/** The parts of a run, in order. */
public enum Phase {
    /** Creates the configuration, the sellers and their listings. */
    SETUP,
    /** Commands only, with the attack among them. */
    HISTORY,
    /** The live mix, for the always-on figures. */
    BASELINE,
    /** The live mix, around the repair. */
    REPAIR
}
