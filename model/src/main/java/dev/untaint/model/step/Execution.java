package dev.untaint.model.step;

/** A handler in progress. The shard calls every method on its owner thread. */
public interface Execution {
    /** Runs the next step. The host calls {@link StepContext#end} once, before this returns or later. */
    void resume(StepContext step);

    /**
     * The call is over, although the handler has not returned or failed. It is never resumed again, and a step that is
     * still running has no effect. A query that restarts gets a new execution.
     */
    void abort();

    /** Returns whether the handler is in an exchange over HTTP, which no other attempt of the call could complete. */
    default boolean isInExchange() {
        return false;
    }

    /** Returns false once the handler has got a result that its records cannot give to another attempt. */
    default boolean canResume() {
        return true;
    }

    /** Tells whether another attempt of the call could repeat the next step, if that ends with a deferral. */
    default void setRepeatable(boolean repeatable) {}

    /** Counts {@code bytes} of replies until the next step starts. Returns false if the host lacks the memory. */
    default boolean reserveReply(int bytes) {
        return true;
    }

    /** The call has ended in any way, and its output no longer waits for the log. */
    default void release() {}
}
