package dev.untaint.oracle.replay;

/** One execution of a handler. */
public interface Handler extends AutoCloseable {
    /** Runs the next step. It may let a {@link StepFailure} propagate. */
    StepEnd runStep(StepAccess step);

    /** No further step follows, whether or not the handler has replied. */
    @Override
    default void close() {}
}
