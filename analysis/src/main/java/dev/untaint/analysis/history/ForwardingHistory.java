package dev.untaint.analysis.history;

import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamPage;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Forwards every call to another history, for subclasses that change a few. As thread-safe as that history. */
public abstract class ForwardingHistory implements History {
    private final History delegate;

    protected ForwardingHistory(History delegate) {
        this.delegate = delegate;
    }

    @Override
    public long getStartOffset() {
        return delegate.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return delegate.getEndOffset();
    }

    @Override
    public long findFirstOffset(long timeMillis) {
        return delegate.findFirstOffset(timeMillis);
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        delegate.scan(fromOffset, toOffset, visitor);
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        delegate.scanQueryBatches(fromOffset, toOffset, visitor);
    }

    @Override
    public HistoryReader createReader() {
        return delegate.createReader();
    }

    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        return delegate.fetch(shardId, afterPosition, baseCursor, maxBytes);
    }

    @Override
    public StreamPage.@Nullable Records fetchRecords(int shardId, long afterPosition, int maxBytes) {
        return delegate.fetchRecords(shardId, afterPosition, maxBytes);
    }

    @Override
    public StreamPage fetchLatest(int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) {
        return delegate.fetchLatest(shardId, afterPosition, cursor, maxBytes);
    }
}
