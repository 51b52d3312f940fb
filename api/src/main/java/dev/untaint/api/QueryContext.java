package dev.untaint.api;

import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * A handler's access to its key and to other services. Every read is recorded as a dependency of the request.
 *
 * <p>The code between two calls, joins or sleeps is a <em>step</em>, which is atomic and isolated on the key. Other
 * calls may change the key between steps. A step must not block on anything but its context.
 *
 * <p>A context belongs to the thread that runs its handler. Use from another thread, or after the handler has
 * returned, throws {@link IllegalStateException}.
 */
public interface QueryContext extends FieldReader {
    /** Returns the key that this call runs on. */
    String key();

    /** Returns the authenticated caller of the request, or an empty string. A child request inherits it. */
    String principal();

    /** Returns the id of the request that this call belongs to. */
    String requestId();

    /** Returns the current time. */
    Instant now();

    /** Returns this call's source of randomness. It is not suitable for secrets. */
    RandomGenerator random();

    /** Reads every field of the key. This also observes the absence of all others, so prefer {@link #get}. */
    FieldValues getAll();

    /**
     * Returns whether {@code field} is an integer of at least {@code threshold}; an absent field counts as 0. Only
     * the result is observed, so a forged value taints this request only if it changed the result.
     */
    boolean atLeast(Field<Long> field, long threshold);

    /**
     * Ends the step, runs a query handler on {@code key} and returns its output.
     *
     * @throws UntaintException if the call fails
     */
    <I, O> O call(QueryRef<I, O> handler, String key, I input);

    /** Calls a query handler that has no input. */
    <O> O call(QueryRef<Void, O> handler, String key);

    /**
     * Ends the step, and calls a service that embeds its shard, over the application's own HTTP client. What that
     * server runs with the given headers is a part of this request.
     *
     * @throws UntaintException if the server never uses the headers, or does not answer within 30 s. In a resumable
     *     request, the calls that the server makes with the headers do not count towards that time.
     */
    <T> T callOverHttp(HttpCall<T> call);

    /**
     * Ends the step, and calls a service outside Untaint. A replay reuses the response if {@code request} is the same.
     *
     * @throws UntaintException if the client throws, or does not return within 30 s
     */
    <I, O> O callExternal(ExternalService<I, O> service, I request);

    /** Returns an empty group of calls that will run in parallel. */
    ParallelQueries parallel();

    /** Ends the step and waits for {@code duration}. */
    void sleep(Duration duration);
}
