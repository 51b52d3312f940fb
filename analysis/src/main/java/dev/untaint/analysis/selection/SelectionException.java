package dev.untaint.analysis.selection;

/** Refuses a selection. The message is for the administrator. */
public final class SelectionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why it is refused. */
    public enum Reason {
        INVALID,
        EXPIRED
    }

    private final Reason reason;

    SelectionException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
