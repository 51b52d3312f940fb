package dev.untaint.analysis.trace;

import dev.untaint.analysis.history.ForwardingHistory;
import dev.untaint.analysis.history.ForwardingReader;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.SummaryConsumer;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StoredRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the lookups and record reads of a tracer or an engine, so that tests bound its cost without a clock. */
public final class CountingHistory extends ForwardingHistory {
    private final AtomicLong accessCount;

    public CountingHistory(History history, AtomicLong accessCount) {
        super(history);
        this.accessCount = accessCount;
    }

    /** Returns the weakest valid bound, because the memory history searches linearly. */
    @Override
    public long findFirstOffset(long timeMillis) {
        return getEndOffset() < 2_000 ? super.findFirstOffset(timeMillis) : 0;
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        super.scan(fromOffset, toOffset, stored -> {
            accessCount.incrementAndGet();
            return visitor.test(stored);
        });
    }

    @Override
    public HistoryReader createReader() {
        return new ForwardingReader(super.createReader()) {
            // Counts each id, and each step that it finds.
            @Override
            public WriteCursor findSteps(StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
                accessCount.addAndGet(requestIds.length);
                for (WriteCursor steps = super.findSteps(column, requestIds, fromOffset, toOffset);
                        steps.readNext() != null; ) {
                    accessCount.incrementAndGet();
                }
                return super.findSteps(column, requestIds, fromOffset, toOffset);
            }

            // Offers no summaries, so the bounds also hold for records that are not sealed.
            @Override
            public void summarizeField(
                    long term,
                    long fromOffset,
                    long toOffset,
                    int maxCount,
                    LongArrayList offsets,
                    SummaryConsumer consumer) {
                findOffsets(Index.FIELD, term, false, fromOffset, toOffset, maxCount, offsets);
            }

            @Override
            public @Nullable RecordView readEvent(long term, long offset) {
                accessCount.incrementAndGet();
                return super.readEvent(term, offset);
            }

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
                super.findOffsets(index, term, writesOnly, fromOffset, toOffset, maxCount, offsets);
            }

            @Override
            public @Nullable RecordView read(long offset) {
                accessCount.incrementAndGet();
                return super.read(offset);
            }
        };
    }
}
