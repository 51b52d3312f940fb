package dev.untaint.model.step;

/** Service code that runs off the owner thread, one step after another. Thread-safe. */
public interface HandlerBatch {
    /** Runs the remaining steps. Returns false, without finishing, if this thread's step was abandoned. */
    boolean runSteps();

    /** Returns a number that changes with each step. */
    long getProgress();

    /**
     * Fails the running step as too long, unless {@code progress} is outdated. If it returns true, another thread must
     * call {@link #runSteps}.
     */
    boolean abandonStep(long progress);
}
