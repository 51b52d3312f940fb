package dev.untaint.api;

/** Declarations about a handler. */
public enum HandlerOption {
    /** Reachable through the HTTP ingress. Without it only other handlers can call the handler. */
    PUBLIC,
    /** Like {@link #PUBLIC} in a cluster without TLS, or with the setting {@code expose_development_handlers}. */
    PUBLIC_IN_DEVELOPMENT,
    /** A command that is safe to run again with its original input after it was undone for reading a bad value. */
    RESUBMITTABLE
}
