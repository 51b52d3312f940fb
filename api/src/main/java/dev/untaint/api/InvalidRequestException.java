package dev.untaint.api;

/** Thrown by a handler to reject its input: 400 {@code invalid_request}. */
public final class InvalidRequestException extends UntaintException {
    private static final long serialVersionUID = 1;

    /** Creates an exception whose {@code message} is returned to the client. */
    public InvalidRequestException(String message) {
        super(ErrorCode.INVALID_REQUEST, message);
    }
}
