package dev.untaint.analysis.history;

import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the steps of requests in {@link Index#REQUEST}, for a part of a history that has no write column. */
public final class IndexedWriteCursor implements WriteCursor {
    private final HistoryReader reader;
    private final StepColumn column;
    private final long[] requestIds;
    private final long fromOffset;
    private final long toOffset;
    private final LongArrayList offsets = new LongArrayList();
    /** For each element of {@link #offsets}. */
    private final LongArrayList foundIds = new LongArrayList();

    private int nextIdIndex;
    private int nextIndex;

    public IndexedWriteCursor(
            HistoryReader reader, StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
        this.reader = reader;
        this.column = column;
        this.requestIds = requestIds;
        this.fromOffset = fromOffset;
        this.toOffset = toOffset;
    }

    @Override
    public @Nullable RecordView readNext() {
        while (nextIndex < offsets.size() || findNextOffsets()) {
            reader.prefetchFrom(offsets, nextIndex);
            long requestId = foundIds.getLong(nextIndex);
            RecordView step = reader.read(offsets.getLong(nextIndex++));
            // The index also has the step that sent a child request.
            if (step != null && step.getRequestId() == requestId && column.contains(step)) {
                return step;
            }
        }
        return null;
    }

    @Override
    public long getOffset() {
        return offsets.getLong(nextIndex - 1);
    }

    @Override
    public int getShardId() {
        return reader.getShardId();
    }

    @Override
    public long getMinPosition() {
        return reader.getPosition();
    }

    private boolean findNextOffsets() {
        offsets.clear();
        foundIds.clear();
        nextIndex = 0;
        while (nextIdIndex < requestIds.length && offsets.size() < HistoryReader.PREFETCH_COUNT) {
            long requestId = requestIds[nextIdIndex++];
            long term = Terms.ofRequest(requestId);
            reader.findOffsets(Index.REQUEST, term, false, fromOffset, toOffset, Integer.MAX_VALUE, offsets);
            while (foundIds.size() < offsets.size()) {
                foundIds.add(requestId);
            }
        }
        return !offsets.isEmpty();
    }

    @Override
    public long findPosition() {
        return reader.getPosition();
    }
}
