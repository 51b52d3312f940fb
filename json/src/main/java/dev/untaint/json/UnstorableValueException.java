package dev.untaint.json;

/** A value and its canonical JSON do not correspond. The message names types and members, and quotes no value. */
public final class UnstorableValueException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnstorableValueException(String message) {
        super(message);
    }

    UnstorableValueException(String message, Throwable cause) {
        super(message, cause);
    }
}
