package dev.untaint.analysis.history;

import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.Terms;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable records of all streams of one log group, in the order in which the group applied them. Offsets increase,
 * need not be consecutive, and are equal on all replicas. Any thread may read. Ranges include {@code fromOffset} and
 * exclude {@code toOffset}, and visitors get each record once, in offset order, until they return false.
 */
public interface History {
    /** {@link #findFirstOffset} rounds its time down to a multiple of this. */
    long TIME_RESOLUTION_MILLIS = 250;

    /** Returns the offset before which records have expired, or 0. */
    long getStartOffset();

    long getEndOffset();

    /**
     * Returns an offset before which every record was appended, and every id in a record was created, before
     * {@code timeMillis}. It is 0 if nothing is older, or if a record that is not older has expired. Ids within query
     * batches are not considered.
     */
    long findFirstOffset(long timeMillis);

    /** Visits all records but query batches. */
    void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor);

    void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor);

    /** Visits the records of a term from {@link Terms}. */
    default void find(Index index, long term, long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        HistoryReader reader = createReader();
        reader.visitOffsets(index, term, false, fromOffset, toOffset, offset -> {
            StoredRecord record = reader.readRecord(offset);
            return record == null || visitor.test(record);
        });
    }

    /** Returns a reader for many lookups by one thread. It sees later appends, and holds nothing that needs closing. */
    HistoryReader createReader();

    /** Like {@link #createReader}, but it also reads what {@link OwnedHistory} hides. Its shard ids are stream ids. */
    default HistoryReader createUnfilteredReader() {
        return createReader();
    }

    /** Returns about {@code maxBytes} of the stream after {@code afterPosition}, or of its base state. */
    StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes);

    /** Like {@link #fetch}, but never delays the expiry. Returns null if one of the records has been folded. */
    default StreamPage.@Nullable Records fetchRecords(int shardId, long afterPosition, int maxBytes) {
        return fetch(shardId, afterPosition, null, maxBytes) instanceof StreamPage.Records page ? page : null;
    }

    /**
     * Like {@link #fetch}, but takes the shortest way to the stream's end: an empty store, or one that is far behind,
     * gets a recent snapshot instead of the records before it. Each page of the snapshot may have another position.
     *
     * @param cursor the first key of a page of the snapshot, such as {@link StreamPage.Base#nextCursor}
     */
    default StreamPage fetchLatest(int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) {
        return fetch(shardId, afterPosition, cursor, maxBytes);
    }
}
