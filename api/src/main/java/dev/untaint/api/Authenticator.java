package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/**
 * Establishes the principal of a client that calls a service directly, instead of through a trusted gateway.
 *
 * <p>Each call has its own virtual thread, so it may block, for up to 5 seconds. An exception or a timeout fails the
 * request with 503.
 */
@FunctionalInterface
public interface Authenticator {
    /** Returns the principal, or null to refuse the request with 401. */
    @Nullable String authenticate(Headers headers) throws Exception;

    /** The headers of an HTTP request. */
    @FunctionalInterface
    interface Headers {
        /** Returns the first value of the header {@code name}, in any case, or null. */
        @Nullable String get(String name);
    }
}
