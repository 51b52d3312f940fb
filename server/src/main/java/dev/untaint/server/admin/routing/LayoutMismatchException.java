package dev.untaint.server.admin.routing;

/** A log group's layout version is not that of the node which combines the groups' parts of an answer. */
public final class LayoutMismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LayoutMismatchException(String message) {
        super(message, null, false, false);
    }
}
