package dev.untaint.analysis.fold;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.model.record.RecordView;

/** What a fold needs of a record besides its key and operations. Unlike a {@link RecordView}, it outlives a read. */
public record RecordHeader(int shardId, long position, long requestId, int epoch, boolean compensated) {
    /** {@code record} must be the last one that {@code reader} returned. */
    public static RecordHeader copyFrom(HistoryReader reader, RecordView record) {
        return new RecordHeader(
                reader.getShardId(),
                reader.getPosition(),
                record.getRequestId(),
                record.getEpoch(),
                record.isCompensated());
    }
}
