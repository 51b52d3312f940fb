package dev.untaint.model.lineage;

/** What another log has seen of the log {@code logId}: its end, and its last accepted loss. */
public record LogReceipt(int logId, HistoryMark mark, LossAcceptance acceptance) {
    public static LogReceipt createEmpty(int logId) {
        return new LogReceipt(logId, HistoryMark.EMPTY, LossAcceptance.NONE);
    }
}
