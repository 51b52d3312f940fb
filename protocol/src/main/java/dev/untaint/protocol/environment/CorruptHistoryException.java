package dev.untaint.protocol.environment;

/** A checksum of the history does not match. The replica must repair its files. */
public final class CorruptHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptHistoryException(String message) {
        super(message);
    }
}
