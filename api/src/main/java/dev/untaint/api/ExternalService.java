package dev.untaint.api;

/**
 * A service outside Untaint that answers questions, such as a tax calculator or a fraud check. Its requests and
 * responses are recorded as JSON. A request may be sent more than once, so use an effect for an action.
 */
public record ExternalService<I, O>(String name, Class<I> requestType, Class<O> responseType, Client<I, O> client) {
    /** Sends one request with the application's own client. */
    @FunctionalInterface
    public interface Client<I, O> {
        /**
         * It runs on a thread of its own, so it may block. It must pass on no tracked value but {@code request}. An
         * {@link java.io.IOException}, a timeout or {@link ErrorCode#UNAVAILABLE} means an outage.
         */
        O send(I request) throws Exception;
    }
}
