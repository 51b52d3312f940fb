package dev.untaint.core.group;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.CounterSummary;
import dev.untaint.core.history.FieldVersions;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads how steps access a field, for one {@link DependentSearch}. That visits a step once per field, so large steps
 * are cached, without their values. One thread uses it at a time.
 */
final class FieldAccessReader {
    private static final int MIN_CACHED_STEP_OPS = 32;
    private static final int MAX_CACHED_OPS = 262_144;

    enum Access {
        READ,
        PUT,
        ADD,
        /** An add that may overflow if small writes before it are undone. */
        LARGE_ADD,
        APPLY
    }

    record StepAccesses(int shardId, long requestId, int epoch, String key, Map<String, List<Access>> accessesByField) {
        /** The result is in execution order. */
        List<Access> getAccesses(String fieldKey, String field) {
            return key.equals(fieldKey) ? accessesByField.getOrDefault(field, List.of()) : List.of();
        }
    }

    private final HistoryReader reader;
    private final Topology topology;
    private final TreeMap<Long, StepAccesses> largeStepsByOffset = new TreeMap<>();
    private int cachedOpCount;

    FieldAccessReader(HistoryReader reader, Topology topology) {
        this.reader = reader;
        this.topology = topology;
    }

    /** Returns null if the record at {@code offset} has expired or is not a step. */
    @Nullable StepAccesses readStep(long offset) {
        StepAccesses cached = largeStepsByOffset.get(offset);
        if (cached != null) {
            return cached;
        }
        StoredRecord stored = reader.readRecord(offset);
        if (stored == null || !(stored.record() instanceof StreamRecord.Step step)) {
            return null;
        }
        Map<String, List<Access>> accessesByField = new HashMap<>();
        for (Op op : step.ops()) {
            if (op instanceof Op.FieldOp access) {
                accessesByField
                        .computeIfAbsent(access.field(), _ -> new ArrayList<>(1))
                        .add(classifyAccess(access));
            }
        }
        var accesses =
                new StepAccesses(stored.shardId(), step.request().id(), step.epoch(), step.key(), accessesByField);
        if (step.ops().size() >= MIN_CACHED_STEP_OPS) {
            if (cachedOpCount > MAX_CACHED_OPS) {
                largeStepsByOffset.clear();
                cachedOpCount = 0;
            }
            largeStepsByOffset.put(offset, accesses);
            cachedOpCount += step.ops().size();
        }
        return accesses;
    }

    /** Returns the offset of the field's last write before {@code toOffset}, or {@link HistoryReader#NONE}. */
    long findPreviousWrite(String service, String key, String field, long toOffset) {
        if (!largeStepsByOffset.isEmpty() && largeStepsByOffset.firstKey() < toOffset) {
            // findVersionBefore would scan a cached step again.
            long offset = FieldVersions.findLastOffset(
                    reader,
                    Terms.ofField(service, key, field),
                    largeStepsByOffset.firstKey(),
                    toOffset,
                    candidate -> mayWriteField(readStep(candidate), service, key, field));
            if (offset != HistoryReader.NONE) {
                return offset;
            }
        }
        FieldVersions.FieldVersion version =
                new FieldVersions(reader, topology, service, key, field).findVersionBefore(toOffset);
        return version == null ? HistoryReader.NONE : version.offset();
    }

    private boolean mayWriteField(@Nullable StepAccesses step, String service, String key, String field) {
        return step == null
                || (topology.getShard(step.shardId).service().equals(service)
                        && step.getAccesses(key, field).stream().anyMatch(access -> access != Access.READ));
    }

    private static Access classifyAccess(Op.FieldOp op) {
        return switch (op) {
            case Op.Put _ -> Access.PUT;
            case Op.Add add -> isLargeAdd(add) ? Access.LARGE_ADD : Access.ADD;
            case Op.Apply _ -> Access.APPLY;
            default -> Access.READ;
        };
    }

    private static boolean isLargeAdd(Op.Add add) {
        return !CounterSummary.isSmall(add.delta())
                || (add.after() instanceof Value.Int(long sum)
                        && !CounterSummary.isSmall(sum)
                        && Long.signum(sum) == Long.signum(add.delta()));
    }
}
