package dev.untaint.api;

import java.time.Duration;

/** Starts child requests. */
public interface RequestSender {
    /**
     * Starts a child request exactly once, no earlier than {@code delay} from now, and returns its request id. The
     * child is undone with this request, but its taint never flows back.
     */
    <I> String send(CommandRef<I, ?> handler, String key, I input, Duration delay);

    /** Starts a child request without delay. */
    default <I> String send(CommandRef<I, ?> handler, String key, I input) {
        return send(handler, key, input, Duration.ZERO);
    }
}
