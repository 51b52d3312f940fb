package dev.untaint.core.report.exposed;

import dev.untaint.core.record.ByteSlice;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.QueryBatchView;
import dev.untaint.core.report.scan.FieldReplay;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.scan.WrittenFields;
import dev.untaint.core.trace.collection.NameTable;
import dev.untaint.core.trace.field.FieldTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether reads of queries differ without a closure. One thread uses it at a time. */
final class ReadChecker implements ExposureCheck {
    /** The results of reads with further or longer lists of operations are not cached. */
    private static final int MAX_OP_LIST_COUNT = 1 << 12;

    private static final int MAX_CACHED_OPS = 16;
    private static final int UNKNOWN_LIST = 0;
    private static final int UNCACHED_LIST = -1;

    private final WrittenFields fields;
    private final DirtyVersionCache cache;
    private final FieldReplay replay;
    private final ReadResultCache results;
    private final Map<List<Op>, Integer> opListIds = new HashMap<>();

    /** By {@link QueryBatchView#getOpListIndex}. */
    private int[] batchOpListIds = {};

    private int shardId;

    ReadChecker(WrittenFields fields, DirtyVersionCache cache, ReportMemory memory) {
        this.fields = fields;
        this.cache = cache;
        replay = new FieldReplay(fields.context, memory);
        results = new ReadResultCache(
                fields.tables.stream().mapToLong(FieldTable::getKeyCount).sum());
    }

    @Override
    public void startBatch(int batchShardId, QueryBatchView batch) {
        shardId = batchShardId;
        batchOpListIds = new int[batch.getOpListCount()];
    }

    @Override
    public boolean isExposed(QueryBatchView batch, int index) {
        int listIndex = batch.getOpListIndex(index);
        if (batchOpListIds[listIndex] == UNKNOWN_LIST) {
            batchOpListIds[listIndex] = findOpListId(batch.getOps(index));
        }
        long tag = (long) batchOpListIds[listIndex] << Integer.SIZE | (long) shardId << Short.SIZE;
        byte result = results.findResult(tag, batch.getKey(index), batch.getKeyVersion(index));
        return result == ReadResultCache.MISS
                ? checkRead(tag, batch.getKey(index), batch.getOps(index), batch.getKeyVersion(index))
                : result == ReadResultCache.EXPOSED;
    }

    @Override
    public void close() {
        replay.close();
    }

    private int findOpListId(List<Op> ops) {
        if (ops.size() <= MAX_CACHED_OPS && opListIds.size() < MAX_OP_LIST_COUNT) {
            opListIds.putIfAbsent(ops, opListIds.size() + 1);
        }
        return opListIds.getOrDefault(ops, UNCACHED_LIST);
    }

    /** Caches its result, unless {@code tag} is negative. */
    private boolean checkRead(long tag, ByteSlice name, List<Op> ops, long position) {
        WrittenFields.Key key = fields.findKey(shardId, name);
        byte result = key == null ? ReadResultCache.UNWRITTEN : ReadResultCache.CLEAN;
        long firstPosition = Long.MIN_VALUE;
        long lastPosition = Long.MAX_VALUE;
        for (int op = 0; key != null && op < ops.size() && result != ReadResultCache.EXPOSED; op++) {
            DirtyVersions versions = findVersions(key, ops.get(op));
            if (versions != null) {
                firstPosition = Math.max(firstPosition, versions.getFirstPosition(position));
                lastPosition = Math.min(lastPosition, versions.getLastPosition(position));
                boolean differs = ops.get(op) instanceof Op.AtLeast atLeast
                        ? versions.changesAtLeast(position, atLeast)
                        : versions.isDirty(position);
                result = differs ? ReadResultCache.EXPOSED : result;
            }
        }
        if (tag >= 0) {
            results.putResult(tag, name, firstPosition, lastPosition, result);
        }
        return result == ReadResultCache.EXPOSED;
    }

    private @Nullable DirtyVersions findVersions(WrittenFields.Key key, Op op) {
        if (!(op instanceof Op.FieldOp fieldOp)) {
            return cache.getKey(key.table(), key.row(), replay);
        }
        int row = key.table().findField(key.row(), fieldOp.field());
        return row == NameTable.NOT_FOUND ? null : cache.getField(key.table(), row, op instanceof Op.AtLeast, replay);
    }
}
