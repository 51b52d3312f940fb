package dev.untaint.analysis.report.worklist;

import java.util.Comparator;

/**
 * What has happened to an effect since a worklist listed it. Each event comes from a durable record, and has no offset
 * and no time, so a move, a split or the expiry of that record does not change it.
 *
 * @param epoch that of the repair that has caused it, or else the last one before it
 * @param isLate it has followed the repair of {@code epoch}
 * @param status what the effect has become
 */
public record RowEvent(int epoch, boolean isLate, Kind kind, String status) {
    static final Comparator<RowEvent> ORDER = Comparator.comparingInt(RowEvent::epoch)
            .thenComparing(RowEvent::isLate)
            .thenComparing(RowEvent::kind)
            .thenComparing(RowEvent::status);

    /** The order of the constants is part of the versions that sign-offs store. */
    public enum Kind {
        /** The effect needs a person on the worklist of {@code epoch}. */
        LISTED,
        /** It is cancelled, compensated or released. */
        RESOLVED,
        /** A surviving request relies on it. */
        PAIRED,
        /** An earlier release has repeated an equal effect, and has not recorded which. */
        AMBIGUOUS,
        /**
         * The row has joined a category that cannot grow otherwise, or has deliveries with partial writes, whose digest
         * is the status. So only a signer who has listed it closes it.
         */
        ADDED
    }
}
