package dev.untaint.analysis.history;

import dev.untaint.analysis.history.ChangeCursor.ShardPosition;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.KeyValues;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the writes and compensations of one shard's keys from its stream. Any thread may use it.
 *
 * @param basePosition see {@link dev.untaint.model.record.StoredStream#basePosition}
 */
public record ChangeSource(History history, Topology topology, long basePosition, long endPosition, long lossMillis) {
    /** What {@code record} has written to one key. */
    public record Change(long position, StreamRecord record, KeyValues values) {}

    /** The changes up to {@code next}. */
    public record Page(List<Change> changes, ShardPosition next, boolean hasMore) {}

    /** Returns whether the group lacks records that the consumer has read, and nobody has accepted that loss yet. */
    public boolean isBehind(ShardPosition cursor) {
        return cursor.position() > endPosition && cursor.lossMillis() == lossMillis;
    }

    /** Returns about {@code maxBytes} after {@code cursor}, or null if expiry or an accepted loss has removed some. */
    public @Nullable Page readPage(ShardPosition cursor, int maxBytes) {
        int shardId = cursor.shardId();
        long position = cursor.position() == ChangeCursor.UNKNOWN ? endPosition : cursor.position();
        if (position < basePosition
                || position > endPosition
                || (cursor.lossMillis() != ChangeCursor.UNKNOWN && cursor.lossMillis() != lossMillis)) {
            return null;
        }
        StreamPage.Records page = history.fetchRecords(shardId, position, maxBytes);
        if (page == null) {
            return null;
        }
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < page.positions().length && page.positions()[index] <= endPosition; index++) {
            StreamRecord record = StreamRecord.CODEC.decode(page.records().get(index));
            for (KeyValues values : KeyValues.listWrites(record)) {
                if (topology.followSplits(shardId, values.key()) == shardId) {
                    changes.add(new Change(page.positions()[index], record, values));
                }
            }
        }
        // A later position may follow a split that the topology lacks.
        long lastPosition = Math.min(page.lastPosition(), endPosition);
        return new Page(changes, new ShardPosition(shardId, lastPosition, lossMillis), lastPosition < endPosition);
    }
}
