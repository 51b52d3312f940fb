package dev.untaint.core.trace;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.codec.MalformedDataException;
import dev.untaint.core.history.History;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.QueryRead;
import dev.untaint.core.record.QueryReads;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Finds the queries that one log group's shards served a corrupted value: those with an observation that differs
 * without a closure. It runs on the calling thread, which may be any, and reads all query batches since the first
 * tainted write.
 */
public final class ExposedQueries {
    /** Receives each exposed query of the group once. Another group may report the same query. */
    public interface Visitor {
        /** Returns false to end the search. */
        boolean visit(long requestId, String principal);
    }

    /** A shard buffers reads in about the order of their ids, so none from before the repair follows by this much. */
    private static final long MAX_REORDER_MILLIS = 10_000;
    /** The versions of the least recently read fields are dropped at this total, and are folded again if needed. */
    private static final int MAX_CACHED_VERSIONS = 1 << 24;
    /** The memory of a cache entry without versions, counted in versions. */
    private static final int ENTRY_VERSIONS = 16;

    /** {@code row} is a field's, or the complement of a key's. */
    private record CacheKey(FieldTable table, int row) {}

    private final TraceContext context;
    private final Partitions partitions;
    private final FieldReplay replay;
    private final Visitor visitor;
    private final RequestSet reportedIds = new RequestSet();
    private final LinkedHashMap<CacheKey, DirtyVersions> cache = new LinkedHashMap<>();
    /** The shards that may still have batches with reads from before the repair. */
    private final BitSet openShardIds = new BitSet();
    /** By shard: the time of the first query that saw the repair. */
    private final Int2LongOpenHashMap repairedMillis = new Int2LongOpenHashMap();

    private long cachedVersionCount;
    private boolean hasLostReads;
    private boolean isExposed;

    private ExposedQueries(Tracer tracer, Visitor visitor) {
        this.context = tracer.context;
        this.partitions = tracer.partitions;
        this.replay = new FieldReplay(context);
        this.visitor = visitor;
        openShardIds.or(tracer.getWrittenShardIds());
    }

    /**
     * Visits the exposed queries of a committed or planned {@code closure}.
     *
     * @param earlierClosures the repairs before it, in epoch order
     * @return false if the result may be incomplete, because shards dropped reads or a part of the history has expired
     * @throws MemoryBudgetException if the budget of {@code memory} has no room for the search
     */
    public static boolean find(
            History history,
            Topology topology,
            Closure closure,
            List<Closure> earlierClosures,
            MemoryBudget.Reservation memory,
            Visitor visitor) {
        if (closure.firstOffset() < history.getStartOffset()) {
            return false;
        }
        ExposedQueries search =
                new ExposedQueries(Tracer.rebuild(history, topology, closure, earlierClosures, memory), visitor);
        if (!search.openShardIds.isEmpty()) {
            history.scanQueryBatches(closure.firstOffset(), history.getEndOffset(), search::checkBatch);
        }
        return !search.hasLostReads;
    }

    private boolean checkBatch(StoredRecord stored) {
        int shardId = stored.shardId();
        if (!openShardIds.get(shardId) || !(stored.record() instanceof StreamRecord.QueryBatch batch)) {
            return true;
        }
        hasLostReads |= batch.lostCount() > 0;
        List<QueryRead> reads;
        try {
            reads = QueryReads.decode(batch.compressedReads());
        } catch (MalformedDataException _) {
            // The log does not decompress a batch when it is appended. One shard's must not fail the whole list.
            hasLostReads = true;
            return true;
        }
        for (QueryRead read : reads) {
            if (read.epoch() >= context.job.epoch()) {
                long timeMillis = Ids.getTimeMillis(read.requestId());
                if (timeMillis - repairedMillis.computeIfAbsent(shardId, _ -> timeMillis) > MAX_REORDER_MILLIS) {
                    openShardIds.clear(shardId);
                }
            } else if (isExposed(shardId, read)
                    && reportedIds.add(read.requestId())
                    && !visitor.visit(read.requestId(), read.principal())) {
                return false;
            }
        }
        return !openShardIds.isEmpty();
    }

    private boolean isExposed(int shardId, QueryRead read) {
        isExposed = false;
        partitions.visitKey(shardId, read.key(), (partition, keyRow) -> {
            for (Op op : read.ops()) {
                isExposed = isExposed || observesDifference(partition.table, keyRow, read.keyVersion(), op);
            }
        });
        return isExposed;
    }

    private boolean observesDifference(FieldTable table, int keyRow, long position, Op op) {
        if (!(op instanceof Op.FieldOp fieldOp)) {
            return getVersions(new CacheKey(table, ~keyRow)).isDirty(position);
        }
        int row = table.findField(keyRow, fieldOp.field());
        if (row == NameTable.NOT_FOUND) {
            return false;
        }
        DirtyVersions versions = getVersions(new CacheKey(table, row));
        return op instanceof Op.AtLeast atLeast
                ? versions.changesAtLeast(position, atLeast)
                : versions.isDirty(position);
    }

    private DirtyVersions getVersions(CacheKey key) {
        DirtyVersions versions = cache.get(key);
        if (versions == null) {
            versions = key.row < 0 ? loadKey(key.table, ~key.row) : loadField(key.table, key.row);
            while (cachedVersionCount > MAX_CACHED_VERSIONS) {
                cachedVersionCount -=
                        ENTRY_VERSIONS + cache.pollFirstEntry().getValue().size();
            }
            cachedVersionCount += ENTRY_VERSIONS + versions.size();
        }
        cache.putLast(key, versions);
        return versions;
    }

    private DirtyVersions loadKey(FieldTable table, int keyRow) {
        List<DirtyVersions> fields = new ArrayList<>();
        for (int row = table.getLastField(keyRow); row != NameTable.NOT_FOUND; row = table.getPreviousField(row)) {
            fields.add(loadField(table, row));
        }
        return DirtyVersions.merge(fields);
    }

    /** Queries may have read writes after a plan's end offset, so the fold goes on to the end of the history. */
    private DirtyVersions loadField(FieldTable table, int row) {
        DirtyVersions versions = new DirtyVersions();
        replay.replay(table, row, context.history.getEndOffset(), (record, _, after) -> {
            if (record.lastWritePosition > 0) {
                versions.addState(record.lastWritePosition, after);
            }
        });
        return versions;
    }
}
