package dev.untaint.model.lineage;

/**
 * The last acknowledgement that a shard got for its stream. The shard's store holds a prefix of {@code mark}'s history.
 * It is stored without a schema version.
 *
 * @param sequence the last acknowledged append of the mark's branch, heartbeats included
 * @param timeMillis a cluster time at which the shard was still part of that history, or 0 if its stream has no step
 */
public record StreamReceipt(HistoryMark mark, long sequence, long timeMillis) {
    public static final StreamReceipt EMPTY = new StreamReceipt(HistoryMark.EMPTY, 0, 0);

    /** Returns 0 if the shard has never opened its stream. */
    public long getWriterEpoch() {
        return mark.branch().startMillis();
    }

    public boolean hasSteps() {
        return timeMillis != 0;
    }
}
