package dev.untaint.oracle.replay;

/** A {@link Handler} throws it for an effect type or an operation that the deployed code lacks. Its request stops. */
public final class MissingCodeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MissingCodeException(String message) {
        super(message);
    }
}
