package dev.untaint.model.step;

/** A value has a member, an enum constant or a subtype that only another version of the service can handle. */
public final class LaterVersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LaterVersionException(String message) {
        super(message, null, false, false);
    }
}
