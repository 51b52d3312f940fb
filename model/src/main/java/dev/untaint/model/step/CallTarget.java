package dev.untaint.model.step;

/** One outgoing call. It fails if {@code queryHandler} is true and the handler is a command handler. */
public record CallTarget(String service, String key, String handler, boolean queryHandler, byte[] input) {}
