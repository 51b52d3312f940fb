package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.report.scan.FieldReplay;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.WrittenFields;
import dev.untaint.analysis.trace.collection.NameTable;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.QueryBatchView;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether reads of queries differ without a closure. One task uses it. */
final class ReadChecker implements ExposureCheck {
    private static final int MAX_RECENT_KEYS = 1 << 14;

    /** Larger versions are left to the shared cache, which counts their memory. */
    private static final int MAX_RETAINED_BYTES = 1 << 10;

    private static final int MAX_RETAINED_OPS = 16;

    /**
     * What a read of a written key with {@code ops} needs.
     *
     * @param versions an element is null if no member wrote its op's field
     * @param lastIndexes for each of those, the version of the previous read
     */
    private record RecentKey(
            int shardId, byte[] key, List<Op> ops, @Nullable DirtyVersions[] versions, int[] lastIndexes) {}

    private final WrittenFields fields;
    private final DirtyVersionCache cache;
    private final FieldReplay replay;
    private final Long2ObjectOpenHashMap<RecentKey> recentKeys = new Long2ObjectOpenHashMap<>();

    /** Equal lists of operations become one object, so that comparing them is cheap. */
    private final Map<List<Op>, List<Op>> opLists = new HashMap<>();

    private List<Op> lastBatchOps = List.of();
    private List<Op> lastOps = List.of();
    private long lastOpsHash;

    ReadChecker(WrittenFields fields, DirtyVersionCache cache, ReportMemory memory) {
        this.fields = fields;
        this.cache = cache;
        replay = new FieldReplay(fields.context, memory);
    }

    @Override
    public boolean isExposed(int shardId, QueryBatchView batch, int index) {
        List<Op> ops = internOps(batch.getOps(index));
        RecentKey key = findKey(shardId, batch.getKey(index), ops);
        long position = batch.getKeyVersion(index);
        for (int op = 0; key != null && op < key.versions.length; op++) {
            DirtyVersions versions = key.versions[op];
            if (versions == null) {
                continue;
            }
            int version = versions.findIndex(position, key.lastIndexes[op]);
            key.lastIndexes[op] = version;
            if (ops.get(op) instanceof Op.AtLeast atLeast
                    ? versions.changesAtLeast(version, atLeast)
                    : versions.isDirty(version)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        replay.close();
    }

    @SuppressWarnings("ReferenceEquality")
    private List<Op> internOps(List<Op> ops) {
        if (ops != lastBatchOps) {
            if (opLists.size() + recentKeys.size() > MAX_RECENT_KEYS) {
                opLists.clear();
                recentKeys.clear();
            }
            lastBatchOps = ops;
            lastOps = ops.size() > MAX_RETAINED_OPS ? ops : opLists.computeIfAbsent(ops, _ -> ops);
            lastOpsHash = ops.hashCode();
        }
        return lastOps;
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable RecentKey findKey(int shardId, ByteSlice name, List<Op> ops) {
        long hash = name.computeHash(lastOpsHash + shardId);
        RecentKey recent = recentKeys.get(hash);
        if (recent != null
                && recent.shardId == shardId
                && (recent.ops == ops || recent.ops.equals(ops))
                && name.contentEquals(recent.key)) {
            return recent;
        }
        WrittenFields.Key key = fields.findKey(shardId, name);
        if (key == null) {
            return null;
        }
        recent = new RecentKey(shardId, name.toByteArray(), ops, new DirtyVersions[ops.size()], new int[ops.size()]);
        boolean isSmall = ops.size() <= MAX_RETAINED_OPS;
        for (int op = 0; op < ops.size(); op++) {
            DirtyVersions versions = findVersions(key, ops.get(op));
            recent.versions[op] = versions;
            isSmall &= versions == null || versions.getAllocatedBytes() <= MAX_RETAINED_BYTES;
        }
        if (isSmall) {
            recentKeys.put(hash, recent);
        }
        return recent;
    }

    private @Nullable DirtyVersions findVersions(WrittenFields.Key key, Op op) {
        if (!(op instanceof Op.FieldOp fieldOp)) {
            return cache.getKey(key.table(), key.row(), replay);
        }
        int row = key.table().findField(key.row(), fieldOp.field());
        return row == NameTable.NOT_FOUND ? null : cache.getField(key.table(), row, op instanceof Op.AtLeast, replay);
    }
}
