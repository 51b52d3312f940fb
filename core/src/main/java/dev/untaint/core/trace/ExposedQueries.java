package dev.untaint.core.trace;

import dev.untaint.core.codec.MalformedDataException;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.QueryRead;
import dev.untaint.core.record.QueryReads;
import dev.untaint.core.record.StreamRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Finds the queries that one log group's shards served a corrupted value: those with an observation that differs
 * without a closure. It reads all query batches since the first tainted write, and checks them in parallel.
 */
public final class ExposedQueries {
    /** A shard buffers reads in about the order of their ids, so none from before the repair follows by this much. */
    private static final long MAX_REORDER_MILLIS = 10_000;

    private record ShardBatch(int shardId, StreamRecord.QueryBatch batch) {}

    private final ClosureScan scan;
    private final WrittenFields fields;
    private final DirtyVersionCache cache;
    private final Consumer<ScanTasks.Results<QueryRead>> visitor;
    /** The shards that may still have batches with reads from before the repair. */
    private final Set<Integer> openShardIds = ConcurrentHashMap.newKeySet();
    /** By shard: the time of an early query that saw the repair. */
    private final Map<Integer, Long> repairedMillis = new ConcurrentHashMap<>();

    private volatile boolean hasLostReads;

    private ExposedQueries(ClosureScan scan, Consumer<ScanTasks.Results<QueryRead>> visitor) {
        this.scan = scan;
        this.visitor = visitor;
        fields = new WrittenFields(scan);
        cache = new DirtyVersionCache(fields.context, scan.memory());
        fields.shardIds.stream().forEach(openShardIds::add);
    }

    /**
     * Visits at least one read of each exposed query of a committed or planned closure. Other groups may do so too.
     *
     * @param visitor is called on several threads at once
     * @return false if the result may be incomplete, because shards dropped reads or a part of the history has expired
     * @throws MemoryBudgetException if the scan's memory has no room for the search
     */
    public static boolean find(ClosureScan scan, Consumer<ScanTasks.Results<QueryRead>> visitor) {
        return scan.closure().firstOffset() >= scan.history().getStartOffset()
                && new ExposedQueries(scan, visitor).scanBatches();
    }

    private boolean scanBatches() {
        if (openShardIds.isEmpty()) {
            return true;
        }
        ScanTasks.ChunkBuffer<ShardBatch> batches = scan.tasks().createChunkBuffer(this::checkBatches);
        scan.history()
                .scanQueryBatches(scan.closure().firstOffset(), scan.history().getEndOffset(), stored -> {
                    if (openShardIds.contains(stored.shardId())
                            && stored.record() instanceof StreamRecord.QueryBatch batch) {
                        batches.add(new ShardBatch(stored.shardId(), batch), batch.compressedReads().length);
                    }
                    return !openShardIds.isEmpty();
                });
        batches.flush();
        return !hasLostReads;
    }

    private void checkBatches(List<ShardBatch> batches) {
        try (FieldReplay replay = new FieldReplay(fields.context, scan.memory())) {
            visitor.accept(action -> {
                RequestSet reportedIds = new RequestSet();
                batches.forEach(batch -> checkBatch(batch, replay, reportedIds, action));
            });
        }
    }

    private void checkBatch(ShardBatch batch, FieldReplay replay, RequestSet reportedIds, Consumer<QueryRead> action) {
        for (QueryRead read : decodeReads(batch.batch)) {
            if (read.epoch() >= scan.closure().epoch()) {
                addRepairedRead(batch.shardId, Ids.getTimeMillis(read.requestId()));
            } else if (!reportedIds.contains(read.requestId()) && isExposed(batch.shardId, read, replay)) {
                reportedIds.add(read.requestId());
                action.accept(read);
            }
        }
    }

    private List<QueryRead> decodeReads(StreamRecord.QueryBatch batch) {
        if (batch.lostCount() > 0) {
            hasLostReads = true;
        }
        try {
            return QueryReads.decode(batch.compressedReads());
        } catch (MalformedDataException _) {
            // The log does not decompress a batch when it is appended. One shard's must not fail the whole list.
            hasLostReads = true;
            return List.of();
        }
    }

    private void addRepairedRead(int shardId, long timeMillis) {
        if (timeMillis - repairedMillis.computeIfAbsent(shardId, _ -> timeMillis) > MAX_REORDER_MILLIS) {
            openShardIds.remove(shardId);
        }
    }

    private boolean isExposed(int shardId, QueryRead read, FieldReplay replay) {
        WrittenFields.Key key = fields.findKey(shardId, read.key());
        return key != null
                && read.ops().stream().anyMatch(op -> observesDifference(key, read.keyVersion(), op, replay));
    }

    private boolean observesDifference(WrittenFields.Key key, long position, Op op, FieldReplay replay) {
        if (!(op instanceof Op.FieldOp fieldOp)) {
            return cache.getKey(key.table(), key.row(), replay).isDirty(position);
        }
        int row = key.table().findField(key.row(), fieldOp.field());
        if (row == NameTable.NOT_FOUND) {
            return false;
        }
        return op instanceof Op.AtLeast atLeast
                ? cache.getField(key.table(), row, true, replay).changesAtLeast(position, atLeast)
                : cache.getField(key.table(), row, false, replay).isDirty(position);
    }
}
