package dev.untaint.core.trace;

import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.StreamPage;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.StoredRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the lookups and record reads of a tracer, so that tests bound its cost without a clock. */
final class CountingHistory implements History {
    private final History history;
    private final AtomicLong accessCount;

    CountingHistory(History history, AtomicLong accessCount) {
        this.history = history;
        this.accessCount = accessCount;
    }

    @Override
    public long getStartOffset() {
        return history.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return history.getEndOffset();
    }

    /** Returns the weakest valid bound, because the memory history searches linearly. */
    @Override
    public long findFirstOffset(long timeMillis) {
        return history.getEndOffset() < 2_000 ? history.findFirstOffset(timeMillis) : 0;
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        history.scan(fromOffset, toOffset, stored -> {
            accessCount.incrementAndGet();
            return visitor.test(stored);
        });
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        history.scanQueryBatches(fromOffset, toOffset, visitor);
    }

    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        return history.fetch(shardId, afterPosition, baseCursor, maxBytes);
    }

    @Override
    public HistoryReader createReader() {
        HistoryReader reader = history.createReader();
        return new HistoryReader() {
            @Override
            public void findOffsets(
                    Index index,
                    long term,
                    boolean writesOnly,
                    long fromOffset,
                    long toOffset,
                    int maxCount,
                    LongArrayList offsets) {
                accessCount.incrementAndGet();
                reader.findOffsets(index, term, writesOnly, fromOffset, toOffset, maxCount, offsets);
            }

            @Override
            public @Nullable RecordView read(long offset) {
                accessCount.incrementAndGet();
                return reader.read(offset);
            }

            @Override
            public int getShardId() {
                return reader.getShardId();
            }

            @Override
            public long getPosition() {
                return reader.getPosition();
            }
        };
    }
}
