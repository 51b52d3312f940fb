package dev.untaint.runtime.http;

import io.netty.handler.codec.http.HttpRequest;

/** Answers complete HTTP requests, on the event loop. */
@FunctionalInterface
public interface RequestHandler {
    /** Calls {@code respond} exactly once on the event loop, now or later. */
    void handle(HttpRequest head, byte[] body, Responder respond);
}
