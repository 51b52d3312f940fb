package dev.untaint.core.report.exposed;

import dev.untaint.core.codec.MalformedDataException;
import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.QueryRead;
import dev.untaint.core.record.QueryReads;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.report.scan.FieldReplay;
import dev.untaint.core.report.scan.ScanTasks;
import dev.untaint.core.report.scan.WrittenFields;
import dev.untaint.core.trace.collection.NameTable;
import dev.untaint.core.trace.collection.RequestSet;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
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
    /** Stored batches may be out of order. No read from before the repair follows by this much. */
    private static final long MAX_REORDER_MILLIS = 10_000;

    /** Covers the difference between the clocks of two shards. */
    private static final long CLOCK_MARGIN_MILLIS = 1_000;

    /** Receives the attempt of a query in one epoch. */
    public interface AttemptVisitor {
        void visit(long requestId, int epoch);
    }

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
     * Visits at least one read of each attempt of a query that differs without a committed or planned closure.
     * Other groups may do so too. The query is exposed unless {@link #findDiscarded} visits that attempt in any group.
     *
     * @param flushShards gets the ids of the shards whose reads matter, and has them appended before it returns
     * @param visitor is called on several threads at once
     * @return false if the result may be incomplete, because shards dropped reads or a part of the history has expired
     * @throws MemoryBudgetException if the scan's memory has no room for the search
     */
    public static boolean find(
            ClosureScan scan, Consumer<Set<Integer>> flushShards, Consumer<ScanTasks.Results<QueryRead>> visitor) {
        return scan.isReplayable() && new ExposedQueries(scan, visitor).scanBatches(flushShards);
    }

    /** Visits the attempts before the closure's epoch that reached no client, and whose root call was in this group. */
    public static void findDiscarded(ClosureScan scan, AttemptVisitor visitor) {
        History history = scan.history();
        long fromOffset = history.findFirstOffset(getFirstCorruptionMillis(scan.closure()));
        for (int epoch = 1; epoch <= scan.closure().epoch(); epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), fromOffset, history.getEndOffset(), stored -> {
                if (stored.record() instanceof StreamRecord.QueryDiscarded(int nextEpoch, long requestId)) {
                    visitor.visit(requestId, nextEpoch - 1);
                }
                return true;
            });
        }
    }

    /** Returns a time, on any shard's clock, before which {@code closure} has corrupted no value. */
    public static long getFirstCorruptionMillis(Closure closure) {
        return closure.findFirstMemberMillis() - CLOCK_MARGIN_MILLIS;
    }

    private boolean scanBatches(Consumer<Set<Integer>> flushShards) {
        if (openShardIds.isEmpty()) {
            return true;
        }
        flushShards.accept(Set.copyOf(openShardIds));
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
                Int2ObjectMap<RequestSet> reportedIdsByEpoch = new Int2ObjectArrayMap<>();
                batches.forEach(batch -> checkBatch(batch, replay, reportedIdsByEpoch, action));
            });
        }
    }

    private void checkBatch(
            ShardBatch batch,
            FieldReplay replay,
            Int2ObjectMap<RequestSet> reportedIdsByEpoch,
            Consumer<QueryRead> action) {
        for (QueryRead read : decodeReads(batch.batch)) {
            if (read.epoch() >= scan.closure().epoch()) {
                addRepairedRead(batch.shardId, Ids.getTimeMillis(read.requestId()));
                continue;
            }
            RequestSet reportedIds = reportedIdsByEpoch.computeIfAbsent(read.epoch(), _ -> new RequestSet());
            if (!reportedIds.contains(read.requestId()) && isExposed(batch.shardId, read, replay)) {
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
