package dev.untaint.transport;

/** A peer sent something that the protocol does not allow. Its connection is closed. */
final class ProtocolViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ProtocolViolationException(String message) {
        super(message);
    }
}
