package dev.untaint.shard.replay;

/** One entry into the service's code, which may never return. Thread-safe. */
interface CodeRun {
    void runCode();

    int getStepCount();

    /** Ends the run as too long. The thread in {@link #runCode} changes nothing afterwards. */
    void abandon();
}
