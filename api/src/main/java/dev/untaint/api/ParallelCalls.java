package dev.untaint.api;

/** A group of parallel calls that may include commands. */
public interface ParallelCalls extends ParallelQueries {
    /** Adds a call of a command handler. */
    <I, O> CallResult<O> add(CommandRef<I, O> handler, String key, I input);
}
