package dev.untaint.analysis.history;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StepColumn;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.KeyFilter;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

    @Override
    public HistoryReader createUnfilteredReader() {
        return super.createReader();
    }

    /** A page has all records that the store needs, and may have entries of keys that the shard has given up. */
    @Override
    public StreamPage fetch(int shardId, long afterPosition, byte @Nullable [] baseCursor, int maxBytes) {
        return super.fetch(streamIdsByShard.getOrDefault(shardId, shardId), afterPosition, baseCursor, maxBytes);
    }

    @Override
    public StreamPage.@Nullable Records fetchRecords(int shardId, long afterPosition, int maxBytes) {
        return super.fetchRecords(streamIdsByShard.getOrDefault(shardId, shardId), afterPosition, maxBytes);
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
            return filterRecord(super.read(offset), super.getShardId(), getPosition());
        }

        @Override
        public @Nullable RecordView readEvent(long term, long offset) {
            return filterRecord(super.readEvent(term, offset), super.getShardId(), getPosition());
        }

        @Override
        public WriteCursor findSteps(StepColumn column, long[] requestIds, long fromOffset, long toOffset) {
            return new ForwardingWriteCursor(super.findSteps(column, requestIds, fromOffset, toOffset)) {
                @Override
                public @Nullable RecordView readNext() {
                    for (RecordView step; (step = source.readNext()) != null; ) {
                        if (isVisible(step.getKey(), source.getShardId(), source.getMinPosition())) {
                            return step;
                        }
                        // In a stream that is partly hidden, only the record's exact position decides.
                        step = streamsById.get(source.getShardId()) == null ? null : read(source.getOffset());
                        if (step != null) {
                            return step;
                        }
                    }
                    return null;
                }

                @Override
                public int getShardId() {
                    return shardId;
                }
            };
        }

        @Override
        public void summarizeField(
                long term,
                long fromOffset,
                long toOffset,
                int maxCount,
                LongArrayList offsets,
                SummaryConsumer consumer) {
            super.summarizeField(term, fromOffset, toOffset, maxCount, offsets, new SummaryConsumer() {
                @Override
                public boolean acceptSummary(ByteSlice key, ByteSlice field, CounterSummary summary) {
                    return filterSummary(key, field, summary, consumer);
                }

                @Override
                public boolean acceptsEarlierEvents() {
                    return consumer.acceptsEarlierEvents();
                }
            });
        }

        /** Accepts the summary of a hidden stream without passing it on, and refuses one that is partly hidden. */
        private boolean filterSummary(
                ByteSlice key, ByteSlice field, CounterSummary summary, SummaryConsumer consumer) {
            int streamId = summary.lastShardId;
            if (!isVisible(key, streamId, summary.minPosition)) {
                return streamsById.get(streamId) == null;
            }
            summary.lastShardId = shardId;
            return consumer.acceptSummary(key, field, summary);
        }

        private @Nullable RecordView filterRecord(@Nullable RecordView record, int streamId, long position) {
            if (record == null) {
                return null;
            }
            ByteSlice key =
                    record.isStep() || record.isCompensated() || record.isReplayRecord() ? record.getKey() : null;
            return isVisible(key, streamId, position) ? record : null;
        }

        /** Sets {@link #shardId}. If it returns true, it does so for all later positions too. */
        private boolean isVisible(@Nullable ByteSlice key, int streamId, long position) {
            shardId = streamId;
            if (isOriginal(streamId)) {
                return true;
            }
            StoredStream stream = findVisibleStream(streamId, position);
            if (stream == null) {
                return false;
            }
            shardId = stream.shardId();
            return key == null || position > stream.splitPosition() || ownsKey(stream, key.toString());
        }

        @Override
        public int getShardId() {
            return shardId;
        }
    }
}
