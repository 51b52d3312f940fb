package dev.untaint.core.history;

/** The disk failed to read a part of the history, which the message names. The data may be intact. */
public final class UnreadableHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableHistoryException(String message, Throwable cause) {
        super(message, cause);
    }
}
