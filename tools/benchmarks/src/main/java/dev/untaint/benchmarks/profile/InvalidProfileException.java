package dev.untaint.benchmarks.profile;

/** A profile that is unreadable, or that has a missing, unknown or out-of-range parameter. */
public final class InvalidProfileException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public InvalidProfileException(String message) {
        super(message);
    }

    InvalidProfileException(String message, Throwable cause) {
        super(message, cause);
    }

    static void requireRange(String name, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new InvalidProfileException(name + " must be in " + minimum + ".." + maximum + ", but is " + value);
        }
    }

    static void requirePositive(String name, double value) {
        if (!(value > 0)) {
            throw new InvalidProfileException(name + " must be positive, but is " + value);
        }
    }
}
