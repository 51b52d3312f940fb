package dev.untaint.config;

/** A configuration that cannot be read or is inconsistent. The message is written for the operator. */
public final class InvalidConfigException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public InvalidConfigException(String message) {
        super(message);
    }

    public InvalidConfigException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Throws with the formatted message unless {@code condition} holds. */
    public static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new InvalidConfigException(format.formatted(arguments));
        }
    }
}
