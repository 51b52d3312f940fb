package dev.untaint.analysis.history;

import dev.untaint.model.record.FieldEvent;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.Terms;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Looks up and reads records of a {@link History} without allocation. One thread uses it at a time. */
public interface HistoryReader {
    /** The number of records that are read from the disk at once. */
    int PREFETCH_COUNT = 64;

    /** The result of a search that finds no offset. */
    long NONE = -1;

    /**
     * Adds the first {@code maxCount} offsets of a term to {@code offsets}, in increasing order.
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

    /** Adds the offsets of the first {@code maxCount} records of a range to {@code offsets}, in increasing order. */
    void findRecords(long fromOffset, long toOffset, int maxCount, LongArrayList offsets);

    /**
     * Announces reads of the elements of {@code offsets} from {@code fromIndex} to {@code toIndex}, so that their disk
     * reads overlap. It changes no result. The range should have at most {@link #PREFETCH_COUNT} elements.
     */
    default void prefetch(LongArrayList offsets, int fromIndex, int toIndex) {}

    /**
     * Announces reads of the timelines of {@code terms}, each from its element of {@code fromOffsets}, so that their
     * disk reads overlap. It changes no result.
     *
     * @param summarizes whether they will be read with {@link #summarizeField}
     */
    default void prefetchTimelines(LongArrayList terms, LongArrayList fromOffsets, boolean summarizes) {}

    /** Returns a cache of about {@code capacityBytes} at most, for all readers of this history. */
    default TimelineCache createTimelineCache(long capacityBytes) {
        return TimelineCache.NONE;
    }

    /** Makes this reader find timelines in {@code cache}, which a reader of the same history has created. */
    default void useTimelineCache(TimelineCache cache) {}

    /** Returns a cache of {@code capacityBytes} at most, for all readers of this history. */
    default ExtentCache createExtentCache(long capacityBytes) {
        return ExtentCache.NONE;
    }

    /** Makes this reader read records through {@code cache}, which a reader of the same history has created. */
    default void useExtentCache(ExtentCache cache) {}

    /** Returns an offset up to {@code toOffset}, before which the range has no write of the field {@code term}. */
    default long findNextWrite(long term, long fromOffset, long toOffset) {
        LongArrayList offsets = new LongArrayList(1);
        findOffsets(Index.FIELD, term, true, fromOffset, toOffset, 1, offsets);
        return offsets.isEmpty() ? toOffset : offsets.getLong(0);
    }

    /**
     * Returns the steps of some requests that belong to {@code column}. A reader has one cursor at a time.
     *
     * @param requestIds in strictly increasing order
     */
    default WriteCursor findSteps(StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
        return new IndexedWriteCursor(this, column, requestIds, fromOffset, toOffset);
    }

    /**
     * Announces calls of {@link #findWrites} for at least {@code requestCount} ids from {@code firstId} to {@code
     * lastId}. It does not wait for the disk, and changes no result.
     */
    default void prefetchWrites(long firstId, long lastId, long requestCount) {}

    /** Calls {@link #findSteps} for the steps that write, send or emit. */
    default WriteCursor findWrites(long[] requestIds, long fromOffset, long toOffset) {
        return findSteps(StepColumn.WRITES, requestIds, fromOffset, toOffset);
    }

    /**
     * Like {@link #findOffsets} in {@link Index#FIELD}, but omits the events of each summary that {@code consumer}
     * accepts. If it finds {@code maxCount} offsets, it offers no summary of events after the last of them.
     */
    default void summarizeField(
            long term, long fromOffset, long toOffset, int maxCount, LongArrayList offsets, SummaryConsumer consumer) {
        findOffsets(Index.FIELD, term, false, fromOffset, toOffset, maxCount, offsets);
    }

    /**
     * Returns false only if the {@linkplain FieldEvent#isCreation creation} of a field at {@code offset} is the last
     * use of that field, and no later step has a get_all on its key. It reads no timeline.
     */
    default boolean mayBeRevisited(long keyTerm, long fieldTerm, long offset) {
        return true;
    }

    /**
     * Returns the last offset in a range at which the field with {@code term} and the name {@code field} is written, or
     * rarely a later one of a field with a colliding term, or {@link #NONE}.
     */
    default long findLastWrite(long term, byte[] field, long fromOffset, long toOffset) {
        return FieldVersions.searchIndex(this, term, field, fromOffset, toOffset);
    }

    /**
     * Like {@link #read}, but if the timeline of {@code term} has the record, the result may be only its event: see
     * {@link RecordView#wrapEvent}. Reading one timeline in offset order is fastest.
     *
     * @param term from {@link Terms#ofField} or {@link Terms#ofKeyScans}
     */
    default @Nullable RecordView readEvent(long term, long offset) {
        return read(offset);
    }

    /** Prefetches for a loop over all of {@code offsets}, before it reads the one at {@code index}. */
    default void prefetchFrom(LongArrayList offsets, int index) {
        if (index % PREFETCH_COUNT == 0) {
            prefetch(offsets, index, Math.min(offsets.size(), index + PREFETCH_COUNT));
        }
    }

    /** Returns the record at an offset from a lookup, valid until the next read, or null if it has expired since. */
    @Nullable RecordView read(long offset);

    /** Frees the copies of large records that the reader keeps for repeated reads. The last record becomes invalid. */
    default void clearCache() {}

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
