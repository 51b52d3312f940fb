package dev.untaint.model.lineage;

/**
 * An operator's decision that a log goes on without whatever it lost before {@code timeMillis}.
 *
 * @param reason why the log had stopped
 */
public record LossAcceptance(long timeMillis, String actor, String reason) {
    public static final LossAcceptance NONE = new LossAcceptance(0, "", "");

    public boolean isAfter(LossAcceptance other) {
        return timeMillis > other.timeMillis;
    }

    /** Every writer starts a new branch after an acceptance, so a mark of an older branch is no evidence of a loss. */
    public boolean covers(HistoryMark mark) {
        return mark.branch().startMillis() < timeMillis;
    }
}
