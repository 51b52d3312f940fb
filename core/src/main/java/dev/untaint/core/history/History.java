package dev.untaint.core.history;

import dev.untaint.core.record.StoredRecord;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable records of all streams of one log group, in the order in which the group applied them. Offsets increase,
 * need not be consecutive, and are equal on all replicas. Any thread may read. Ranges include {@code fromOffset} and
 * exclude {@code toOffset}, and visitors get each record once, in offset order, until they return false.
 */
public interface History {
    /** Returns the offset before which records have expired, or 0. */
    long getStartOffset();

    long getEndOffset();

    /**
     * Returns an offset before which every record was appended, and every id in a record was created, before
     * {@code timeMillis}. It may be smaller than necessary by about a second of records, and is 0 if nothing is older.
     */
    long findFirstOffset(long timeMillis);

    /** Visits all records but query batches. */
    void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor);

    void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor);

    void find(Index index, long term, long fromOffset, long toOffset, Predicate<StoredRecord> visitor);

    /** Returns about {@code maxBytes} of the stream after {@code afterPosition}, or of its base state. */
    StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes);
}
