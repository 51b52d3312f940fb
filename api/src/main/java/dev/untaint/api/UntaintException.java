package dev.untaint.api;

/**
 * A failed call. If it leaves a handler, the caller gets its code and message. Any other exception becomes {@link
 * ErrorCode#HANDLER_FAILED}.
 */
public class UntaintException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    /** Creates an exception without a stack trace: it is an expected outcome, and often comes from another process. */
    public UntaintException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    /** Returns why the call failed. */
    public ErrorCode code() {
        return code;
    }
}
