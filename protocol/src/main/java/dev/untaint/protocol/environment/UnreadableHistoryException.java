package dev.untaint.protocol.environment;

/**
 * The disk failed to read a part of the history, which the message names. The data may be intact. The history
 * has already reported it, so its state machine is about to be replaced.
 */
public final class UnreadableHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableHistoryException(String message, Throwable cause) {
        super(message, cause);
    }
}
