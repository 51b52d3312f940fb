package dev.untaint.core.record;

/** How a call ended. */
public enum Outcome {
    OK,
    INVALID_REQUEST,
    REQUEST_UNDONE,
    HANDLER_FAILED,
    OVERLOADED,
    UNAVAILABLE,
    PRINCIPAL_CONTAINED
}
