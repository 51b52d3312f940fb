package dev.untaint.api;

import java.util.Map;

/** One exchange with another tracked service, over the application's own HTTP client. */
@FunctionalInterface
public interface HttpCall<T> {
    /**
     * Sends the HTTP request with {@code headers}, and returns its result. It runs on a thread of its own, so it may
     * block, and may not use the handler's context.
     */
    T send(Map<String, String> headers) throws Exception;
}
