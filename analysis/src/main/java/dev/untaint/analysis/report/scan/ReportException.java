package dev.untaint.analysis.report.scan;

/** Says why a report cannot be computed. The message is for the administrator. */
public final class ReportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Only {@link #UNAVAILABLE} is worth a retry. */
    public enum Reason {
        NOT_FOUND,
        EXPIRED,
        UNAVAILABLE
    }

    private final Reason reason;

    public ReportException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public static ReportException createExpired(long repairId) {
        return new ReportException(Reason.EXPIRED, "the records of repair " + repairId + " have expired");
    }

    public Reason getReason() {
        return reason;
    }
}
