package dev.untaint.core.history;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A history as one layout defines it: only the streams that the log group holds, under their shards' ids, and of each
 * only the keys that its shard owns. All other records look as if they had expired. So the whole history of a key is
 * on its present owner, and readers need not know of moves or splits. Immutable and thread-safe.
 */
public final class OwnedHistory extends ForwardingHistory {
    private final Topology topology;

    /** The streams that differ from {@link StoredStream#createOriginal}. A null value hides an original. */
    private final Int2ObjectOpenHashMap<@Nullable StoredStream> streamsById = new Int2ObjectOpenHashMap<>();

    private final Map<Integer, Integer> streamIdsByShard = new HashMap<>();

    /** {@code streams} has each stream that was ever copied, moved away or split. {@code isHeld} tests shard ids. */
    public OwnedHistory(
            History history, Topology topology, Collection<StoredStream> streams, Predicate<Integer> isHeld) {
        super(history);
        this.topology = topology;
        for (StoredStream stream : streams) {
            streamsById.put(stream.shardId(), null);
            streamsById.put(stream.streamId(), isHeld.test(stream.shardId()) ? stream : null);
            streamIdsByShard.put(stream.shardId(), stream.streamId());
        }
    }

    @Override
    public void scan(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        super.scan(fromOffset, toOffset, stored -> visitIfOwned(stored, visitor));
    }

    @Override
    public void scanQueryBatches(long fromOffset, long toOffset, Predicate<StoredRecord> visitor) {
        super.scanQueryBatches(fromOffset, toOffset, stored -> visitIfOwned(stored, visitor));
    }

    @Override
    public HistoryReader createReader() {
        return new Reader(super.createReader());
    }

    /** A page has all records that the store needs, and may have entries of keys that the shard has given up. */
    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        return super.fetch(streamIdsByShard.getOrDefault(shardId, shardId), afterPosition, baseCursor, maxBytes);
    }

    @Override
    public StreamPage fetchLatest(int shardId, long afterPosition, byte @Nullable [] cursor, int maxBytes) {
        return super.fetchLatest(streamIdsByShard.getOrDefault(shardId, shardId), afterPosition, cursor, maxBytes);
    }

    private boolean isOriginal(int streamId) {
        return streamId < NodeIds.MAX_SHARDS && (streamsById.isEmpty() || !streamsById.containsKey(streamId));
    }

    private @Nullable StoredStream findVisibleStream(int streamId, long position) {
        StoredStream stream = streamsById.get(streamId);
        return stream != null && position >= stream.firstVisiblePosition() ? stream : null;
    }

    private boolean ownsKey(StoredStream stream, String key) {
        return topology.followSplits(stream.shardId(), key) == stream.shardId();
    }

    private boolean visitIfOwned(StoredRecord stored, Predicate<StoredRecord> visitor) {
        if (isOriginal(stored.shardId())) {
            return visitor.test(stored);
        }
        StoredStream stream = findVisibleStream(stored.shardId(), stored.position());
        if (stream == null) {
            return true;
        }
        StreamRecord record = stored.position() > stream.splitPosition()
                ? stored.record()
                : new KeyFilter(key -> ownsKey(stream, key)).filterRecord(stored.record());
        return record == null
                || visitor.test(new StoredRecord(stored.offset(), stream.shardId(), stored.position(), record));
    }

    private final class Reader extends ForwardingReader {
        private int shardId;

        Reader(HistoryReader reader) {
            super(reader);
        }

        @Override
        public @Nullable RecordView read(long offset) {
            RecordView record = super.read(offset);
            shardId = super.getShardId();
            if (record == null || isOriginal(shardId)) {
                return record;
            }
            StoredStream stream = findVisibleStream(shardId, getPosition());
            if (stream == null) {
                return null;
            }
            shardId = stream.shardId();
            boolean mayBeGivenUp =
                    getPosition() <= stream.splitPosition() && (record.isStep() || record.isCompensated());
            return mayBeGivenUp && !ownsKey(stream, record.getKey().toString()) ? null : record;
        }

        @Override
        public int getShardId() {
            return shardId;
        }
    }
}
