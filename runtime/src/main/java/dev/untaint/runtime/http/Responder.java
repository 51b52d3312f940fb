package dev.untaint.runtime.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.function.Consumer;

/** Takes the response to one request. Only for the event loop of its connection. */
public interface Responder extends Consumer<FullHttpResponse> {
    /** Runs {@code listener} if the connection closes before the response, and at once if it is closed already. */
    void setCloseListener(Runnable listener);
}
