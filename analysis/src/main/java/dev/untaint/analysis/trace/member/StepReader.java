package dev.untaint.analysis.trace.member;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.trace.closure.Workers;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Visits steps on the calling thread. If they are far apart, each costs a disk read and the decompression of a page,
 * so all threads copy them first. One thread uses it at a time.
 */
final class StepReader {
    private static final int MIN_COPIED_COUNT = 2 * HistoryReader.PREFETCH_COUNT;
    private static final int MIN_MEAN_DISTANCE = 4 << 10;
    private static final int MAX_COPY_BYTES = 2 << 10;

    interface Visitor {
        void visit(RecordView step, long offset, int shardId);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Copy(int shardId, byte[] bytes) {}

    private final History history;
    private final HistoryReader reader;
    private final RecordView view = new RecordView();

    StepReader(History history, HistoryReader reader) {
        this.history = history;
        this.reader = reader;
    }

    /** Visits the steps among the records at the sorted {@code offsets}, in order. */
    void visitSteps(LongArrayList offsets, Workers workers, Visitor visitor) {
        int count = offsets.size();
        @Nullable Copy[] copies = new Copy[count];
        boolean isCopied = workers.getParallelism() > 1
                && count >= MIN_COPIED_COUNT
                && (offsets.topLong() - offsets.getLong(0)) / count >= MIN_MEAN_DISTANCE;
        if (isCopied) {
            workers.runTasks(
                    Math.ceilDiv(count, HistoryReader.PREFETCH_COUNT),
                    Long.MAX_VALUE,
                    task -> copySteps(offsets, task * HistoryReader.PREFETCH_COUNT, copies));
        }
        for (int index = 0; index < count; index++) {
            Copy copy = copies[index];
            if (!isCopied) {
                reader.prefetchFrom(offsets, index);
            }
            RecordView record =
                    copy != null ? view.wrap(copy.bytes, 0, copy.bytes.length) : reader.read(offsets.getLong(index));
            if (record != null && record.isStep()) {
                visitor.visit(record, offsets.getLong(index), copy != null ? copy.shardId : reader.getShardId());
            }
        }
    }

    private void copySteps(LongArrayList offsets, int fromIndex, @Nullable Copy[] copies) {
        HistoryReader taskReader = history.createReader();
        taskReader.prefetchFrom(offsets, fromIndex);
        for (int index = fromIndex;
                index < Math.min(offsets.size(), fromIndex + HistoryReader.PREFETCH_COUNT);
                index++) {
            RecordView record = taskReader.read(offsets.getLong(index));
            if (record != null && record.isStep()) {
                byte[] bytes = StreamRecord.CODEC.encode(record.decode());
                copies[index] = bytes.length <= MAX_COPY_BYTES ? new Copy(taskReader.getShardId(), bytes) : null;
            }
        }
    }
}
