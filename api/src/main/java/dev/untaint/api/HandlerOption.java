package dev.untaint.api;

/** Declarations about a handler. */
public enum HandlerOption {
    /** Reachable through the HTTP ingress. Without it only other handlers can call the handler. */
    PUBLIC,
    /** Like {@link #PUBLIC} in a cluster without TLS, or with the setting {@code expose_development_handlers}. */
    PUBLIC_IN_DEVELOPMENT,
    /**
     * A replay may run a request of this command again, in the past and on corrected values. The handler and all that
     * it calls must be deterministic, and must act on the outside world only through {@code emit}.
     */
    RESUBMITTABLE
}
