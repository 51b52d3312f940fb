package dev.untaint.api;

/** Thrown by a handler to refuse a valid request, such as one for an item out of stock: 422 {@code handler_failed}. */
public final class HandlerFailedException extends UntaintException {
    private static final long serialVersionUID = 1;

    /** Creates an exception whose {@code message} is returned to the client. */
    public HandlerFailedException(String message) {
        super(ErrorCode.HANDLER_FAILED, message);
    }
}
