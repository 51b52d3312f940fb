package dev.untaint.benchmarks.load;

/** A phase that a {@link LoadSource} is running. */
public interface LoadRun {
    /** Returns the progress so far. */
    Progress getProgress();

    /** Issues no further requests, waits until those in flight have ended or timed out, and returns all samples. */
    SampleLog stop();

    /** {@code finished} is true once every request of a bounded phase has ended. */
    record Progress(long completedCount, boolean finished) {
        static final Progress EMPTY = new Progress(0, true);

        Progress plus(Progress other) {
            return new Progress(completedCount + other.completedCount, finished && other.finished);
        }
    }
}
