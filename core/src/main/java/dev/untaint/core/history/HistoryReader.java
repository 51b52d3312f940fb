package dev.untaint.core.history;

import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.StoredRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Looks up and reads records of a {@link History} without allocation. One thread uses it at a time. */
public interface HistoryReader {
    /**
     * Adds the first {@code maxCount} offsets of a term to {@code offsets}, in increasing order. Lookups of request ids
     * are fastest in increasing order of id.
     *
     * @param writesOnly omits records for which {@link RecordIndexer#isWrite} is false, without reading them
     */
    void findOffsets(
            Index index,
            long term,
            boolean writesOnly,
            long fromOffset,
            long toOffset,
            int maxCount,
            LongArrayList offsets);

    /** Returns the record at an offset from a lookup, valid until the next read, or null if it has expired since. */
    @Nullable RecordView read(long offset);

    /** Returns the stream of the last record read. */
    int getShardId();

    /** Returns the position of the last record read. */
    long getPosition();

    default @Nullable StoredRecord readRecord(long offset) {
        RecordView view = read(offset);
        return view == null ? null : new StoredRecord(offset, getShardId(), getPosition(), view.decode());
    }

    /** Visits the offsets of a term in bounded memory, until {@code visitor} returns false. It may use this reader. */
    default void visitOffsets(
            Index index, long term, boolean writesOnly, long fromOffset, long toOffset, LongPredicate visitor) {
        int maxPageSize = 1 << 16;
        LongArrayList offsets = new LongArrayList();
        long nextOffset = fromOffset;
        for (int pageSize = 64; ; pageSize = Math.min(pageSize * 4, maxPageSize)) {
            offsets.clear();
            findOffsets(index, term, writesOnly, nextOffset, toOffset, pageSize, offsets);
            for (int element = 0; element < offsets.size(); element++) {
                if (!visitor.test(offsets.getLong(element))) {
                    return;
                }
            }
            if (offsets.size() < pageSize) {
                return;
            }
            nextOffset = offsets.getLong(pageSize - 1) + 1;
        }
    }
}
