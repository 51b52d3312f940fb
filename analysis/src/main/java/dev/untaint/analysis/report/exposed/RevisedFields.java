package dev.untaint.analysis.report.exposed;

import dev.untaint.analysis.report.revision.RevisedKey;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.QueryBatchView;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The positions at which stores had another value than the corrected history of the replay engine. Of the clean values
 * it has only the last, so an {@code at_least} before a field's last write counts like a {@code get}. Thread-safe once
 * it is constructed.
 */
final class RevisedFields implements ExposureCheck {
    /** The objects of a key or a field, with its entry in a hash table. */
    private static final int OBJECT_BYTES = 128;

    /** {@code lastClean} is the clean value from {@code lastPosition} on, without the content of a byte string. */
    private record DirtyField(long[] dirtyPositions, long lastPosition, Value lastClean) {
        boolean isDirty(long position) {
            int index = Arrays.binarySearch(dirtyPositions, position);
            // The end of a range may equal the start of the next.
            while (index >= 0 && index + 1 < dirtyPositions.length && dirtyPositions[index + 1] == position) {
                index++;
            }
            return (index >= 0 ? index + 1 : ~index) % 2 == 1;
        }

        boolean changesResult(Op op, long position) {
            return isDirty(position)
                    && !(op instanceof Op.AtLeast check
                            && position >= lastPosition
                            && lastClean.isAtLeast(check.threshold()) == check.result());
        }
    }

    /** {@code next} has the same term. */
    private record DirtyKey(
            String service,
            byte[] key,
            Map<String, DirtyField> fields,
            @Nullable DirtyKey next) {}

    /** The shards that have a dirty field. */
    final BitSet shardIds = new BitSet();

    private final Topology topology;
    private final Long2ObjectOpenHashMap<DirtyKey> keysByHash = new Long2ObjectOpenHashMap<>();
    private final ReportMemory.Allocation allocation;
    private long byteCount;

    /** Throws {@link MemoryBudgetException} if the scan's memory has no capacity for the fields. */
    RevisedFields(ClosureScan scan) {
        topology = scan.topology();
        allocation = scan.memory().createAllocation();
        RevisionScan.visitKeys(scan, keys -> keys.forEach(this::loadKey));
    }

    @Override
    public boolean isExposed(int shardId, QueryBatchView batch, int index) {
        String service = topology.getShard(shardId).service();
        ByteSlice name = batch.getKey(index);
        DirtyKey key = keysByHash.get(name.computeHash(service.hashCode()));
        while (key != null && !(key.service.equals(service) && name.contentEquals(key.key))) {
            key = key.next;
        }
        return key != null && changesRead(key.fields, batch.getOps(index), batch.getKeyVersion(index));
    }

    private static boolean changesRead(Map<String, DirtyField> fields, List<Op> ops, long position) {
        for (Op op : ops) {
            if (op instanceof Op.FieldOp access) {
                DirtyField field = fields.get(access.field());
                if (field != null && field.changesResult(op, position)) {
                    return true;
                }
            } else if (fields.values().stream().anyMatch(field -> field.isDirty(position))) {
                return true;
            }
        }
        return false;
    }

    private void loadKey(RevisedKey key) {
        Map<String, DirtyField> fields = new HashMap<>();
        key.forEachField(field -> {
            long[] positions = field.dirtyPositions();
            if (positions.length > 0) {
                addBytes(OBJECT_BYTES + field.field().length() + (long) Long.BYTES * positions.length);
                fields.put(
                        field.field(),
                        new DirtyField(
                                positions,
                                field.isDirty() && field.expectedVersion() > 0
                                        ? field.expectedVersion()
                                        : Long.MAX_VALUE,
                                field.clean() instanceof Value.Bytes ? new Value.Bytes(new byte[0]) : field.clean()));
            }
        });
        if (!fields.isEmpty()) {
            addKey(key.getShard(), key.getKey().getBytes(StandardCharsets.UTF_8), Map.copyOf(fields));
        }
    }

    private synchronized void addKey(ShardInfo shard, byte[] key, Map<String, DirtyField> fields) {
        addBytes((long) OBJECT_BYTES + key.length);
        long hash = ByteSlice.computeHash(shard.service().hashCode(), key);
        keysByHash.put(hash, new DirtyKey(shard.service(), key, fields, keysByHash.get(hash)));
        shardIds.set(shard.id());
    }

    private synchronized void addBytes(long deltaBytes) {
        byteCount += deltaBytes;
        allocation.growTo(byteCount);
    }
}
