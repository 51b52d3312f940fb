package dev.untaint.simulator.environment;

import dev.untaint.analysis.history.ForwardingHistory;
import dev.untaint.analysis.history.HistoryWriter;
import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.model.record.StreamPage;
import org.jspecify.annotations.Nullable;

/** A {@link MemoryHistory} with short pages, so that faults can fall in the middle of a shard's recovery. */
public final class PagedHistory extends ForwardingHistory implements HistoryWriter {
    private static final int PAGE_BYTES = 400;

    private final MemoryHistory history;

    public PagedHistory(MemoryHistory history) {
        super(history);
        this.history = history;
    }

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
    public StreamPage.@Nullable Records fetchRecords(int shardId, long afterPosition, int maxBytes) {
        return history.fetchRecords(shardId, afterPosition, PAGE_BYTES);
    }

    @Override
    public StreamPage fetchLatest(int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) {
        return history.fetchLatest(shardId, afterPosition, cursor, PAGE_BYTES);
    }
}
