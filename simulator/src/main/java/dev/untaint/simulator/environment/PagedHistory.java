package dev.untaint.simulator.environment;

import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.HistoryWriter;
import dev.untaint.core.history.MemoryHistory;
import dev.untaint.core.history.StreamPage;
import dev.untaint.core.record.StoredRecord;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link MemoryHistory} with short pages, so that faults can fall in the middle of a shard's recovery. */
public record PagedHistory(MemoryHistory history) implements HistoryWriter {
    private static final int PAGE_BYTES = 400;

    public PagedHistory copy() {
        return new PagedHistory(history.copy());
    }

    @Override
    public void append(int shardId, long firstPosition, byte[] records, long timeMillis) {
        history.append(shardId, firstPosition, records, timeMillis);
    }

    @Override
    public void registerStream(int streamId, String service) {
        history.registerStream(streamId, service);
    }

    @Override
    public void expire(long offset) {
        history.expire(offset);
    }

    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        return history.fetch(shardId, afterPosition, baseCursor, PAGE_BYTES);
    }

    @Override
    public long getStartOffset() {
        return history.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return history.getEndOffset();
    }

    @Override
    public long findFirstOffset(long timeMillis) {
        return history.findFirstOffset(timeMillis);
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        history.scan(fromOffset, toOffset, visitor);
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        history.scanQueryBatches(fromOffset, toOffset, visitor);
    }

    @Override
    public HistoryReader createReader() {
        return history.createReader();
    }
}
