package dev.untaint.simulator.invariant;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.step.Limits;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ExecutedStep;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that steps must have seen. The history records no value that was read, so the oracle cannot check those.
 * "History e" is each key's durable writes without the closures of repairs 1 to e. Once a repair has replayed or
 * pinned, it is the serial oracle's state at the cutover, and the writes since.
 */
public final class ReferenceModel {
    private static final int NEVER_REMOVED = Integer.MAX_VALUE;

    private final Limits limits;
    private final List<Closure> closures;
    private final Map<Long, Integer> removalEpochs = new HashMap<>();
    private final Map<Long, Long> emitterIds = new HashMap<>();
    private final Map<ServiceKey, List<DurableRecord>> writesByKey = new LinkedHashMap<>();
    private final Map<Integer, CorrectedHistories.Epoch> correctedEpochs = new HashMap<>();

    /** Creates the model of a run whose repairs are all removals without pins. */
    public ReferenceModel(Cluster cluster) {
        this(cluster, List.of());
    }

    public ReferenceModel(Cluster cluster, List<CorrectedHistories.Epoch> epochs) {
        epochs.stream()
                .dropWhile(epoch -> epoch.closure().engineRun() == null
                        && epoch.closure().pins().isEmpty())
                .forEach(epoch -> correctedEpochs.put(epoch.closure().epoch(), epoch));
        DurableState durableState = cluster.getDurableState();
        limits = cluster.getOptions().shardOptions().limits();
        closures =
                durableState.getClosures(0).stream().map(Closure::withoutEmits).toList();
        for (Closure closure : closures) {
            streamMembers(closure).forEach(id -> removalEpochs.putIfAbsent(id, closure.epoch()));
        }
        for (DurableRecord durable : durableState.getRecords()) {
            if (durable.record() instanceof StreamRecord.Step step
                    && step.details().cause() != null) {
                emitterIds.put(step.request().id(), step.details().cause().requestId());
            }
            if (durable.record() instanceof StreamRecord.Step step
                    && step.ops().stream().anyMatch(Op.Write.class::isInstance)) {
                ServiceKey key = new ServiceKey(durable.shard().service(), step.key());
                writesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(durable);
            }
        }
        epochs.stream()
                .flatMap(epoch -> epoch.state().keySet().stream())
                .sorted(Comparator.comparing(ServiceKey::toString))
                .forEach(key -> writesByKey.putIfAbsent(key, List.of()));
    }

    static LongStream streamMembers(Closure closure) {
        return closure.withoutEmits().batches().stream().flatMapToLong(batch -> Arrays.stream(batch.ids()));
    }

    /**
     * Returns, by consequence, the request that has emitted its cause, unless that is removed in {@code epoch}. A
     * removed child taints nothing, even if the history still has its send.
     */
    Map<Long, Long> findSurvivingEmitterIds(int epoch) {
        Map<Long, Long> survivingIds = new HashMap<>(emitterIds);
        survivingIds.values().removeIf(emitterId -> isRemoved(emitterId, epoch));
        return survivingIds;
    }

    public Set<ServiceKey> getWrittenKeys() {
        return writesByKey.keySet();
    }

    List<Closure> getClosures() {
        return closures;
    }

    /** Returns null if all repairs up to {@code epoch} only left out their members' steps. */
    CorrectedHistories.@Nullable Epoch findCorrectedHistory(int epoch) {
        return correctedEpochs.get(epoch);
    }

    /** Returns whether any repair has replayed or pinned. */
    boolean hasCorrectedHistory() {
        return !correctedEpochs.isEmpty();
    }

    boolean isRemoved(long requestId, int epoch) {
        return Closure.findRemoval(closures.subList(0, Math.min(epoch, closures.size())), requestId) != null;
    }

    /** Returns the steps of history {@code epoch}. Those of each key are in order. */
    List<DurableRecord> listSteps(List<DurableRecord> records, int epoch) {
        CorrectedHistories.Epoch corrected = findCorrectedHistory(epoch);
        return Stream.concat(
                        corrected == null ? Stream.empty() : corrected.steps().stream(),
                        records.stream()
                                .filter(durable ->
                                        durable.record() instanceof StreamRecord.Step step && !isReplaced(step, epoch)))
                .toList();
    }

    /** Returns whether any repair has removed the request, even if a later one has restored it. */
    boolean isMember(long requestId) {
        return removalEpochs.containsKey(requestId);
    }

    /** Returns the epoch of the first repair that removed the request, or {@link Integer#MAX_VALUE}. */
    int getRemovalEpoch(long requestId) {
        return removalEpochs.getOrDefault(requestId, NEVER_REMOVED);
    }

    /** Returns whether a command's step saw history {@code epoch} up to its own position. */
    boolean explainsCommandStep(ExecutedStep step, long position, int epoch) {
        Map<String, Value> fields = copyInitialFields(step, epoch);
        getWrites(step).stream()
                .takeWhile(write -> write.position() < position)
                .forEach(write -> applyWrites(write, epoch, fields));
        return explainsAccesses(step, fields);
    }

    /**
     * Returns whether a query's step saw a prefix of history {@code epoch} that holds every write that was durable when
     * the query started, and none that was not durable when it was answered.
     */
    boolean explainsQueryStep(ExecutedStep step, ClientRequest query, int epoch) {
        Map<String, Value> fields = copyInitialFields(step, epoch);
        for (DurableRecord write : getWrites(step)) {
            if (write.timestamp() > query.getEndTimestamp()) {
                break;
            }
            if (write.timestamp() > query.getStartTimestamp() && explainsAccesses(step, fields)) {
                return true;
            }
            applyWrites(write, epoch, fields);
        }
        return explainsAccesses(step, fields);
    }

    private Map<String, Value> copyInitialFields(ExecutedStep step, int epoch) {
        CorrectedHistories.Epoch corrected = findCorrectedHistory(epoch);
        return new TreeMap<>(corrected == null ? Map.of() : corrected.state().getOrDefault(step.getTarget(), Map.of()));
    }

    /** Returns whether history {@code epoch} does not use the record {@code step}. */
    private boolean isReplaced(StreamRecord.Step step, int epoch) {
        return correctedEpochs.containsKey(epoch)
                ? step.epoch() < epoch
                : getRemovalEpoch(step.request().id()) <= epoch;
    }

    private List<DurableRecord> getWrites(ExecutedStep step) {
        return writesByKey.getOrDefault(step.getTarget(), List.of());
    }

    private void applyWrites(DurableRecord write, int epoch, Map<String, Value> fields) {
        StreamRecord.Step step = (StreamRecord.Step) write.record();
        if (isReplaced(step, epoch)) {
            return;
        }
        for (Op op : step.ops()) {
            if (op instanceof Op.Write change) {
                putValue(fields, change.field(), applyWrite(change, getValue(fields, change.field())));
            }
        }
    }

    /** Returns null for an add that does not apply to {@code value}. */
    static @Nullable Value applyWrite(Op.Write write, Value value) {
        return switch (write) {
            case Op.Put put -> put.after();
            case Op.Add add -> value.add(add.delta());
            case Op.Apply apply -> ServiceOperation.valueOf(apply.operation()).apply(value, apply.argument());
        };
    }

    /**
     * A limit or an abort justifies a failure. It does not demand one, since a repair may leave a key beyond its
     * limits.
     */
    private boolean explainsAccesses(ExecutedStep step, Map<String, Value> initialFields) {
        Map<String, Value> fields = new TreeMap<>(initialFields);
        long recordBytes = 0;
        for (ExecutedStep.Access access : step.getAccesses()) {
            String field = findWrittenField(access.instruction());
            recordBytes += countBytes(fields, field);
            Object expected = evaluate(access.instruction(), fields);
            recordBytes += countBytes(fields, field);
            boolean exceedsLimit = recordBytes > limits.maxStepBytes()
                    || fields.size() > Math.max(limits.maxFieldsPerKey(), initialFields.size());
            if (!expected.equals(access.result())
                    && !((exceedsLimit || step.wasAborted()) && access.result().equals(ExecutedStep.FAILED))) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable String findWrittenField(Instruction.FieldAccess access) {
        return switch (access) {
            case Instruction.Put put -> put.field();
            case Instruction.Add add -> add.field();
            case Instruction.Apply apply -> apply.field();
            case Instruction.Get _, Instruction.GetAll _, Instruction.AtLeast _ -> null;
        };
    }

    private static int countBytes(Map<String, Value> fields, @Nullable String field) {
        return field != null && fields.get(field) instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0;
    }

    private static Object evaluate(Instruction.FieldAccess access, Map<String, Value> fields) {
        return switch (access) {
            case Instruction.Get get -> getValue(fields, get.field());
            case Instruction.GetAll _ -> fields;
            case Instruction.AtLeast guard -> getValue(fields, guard.field()).isAtLeast(guard.threshold());
            case Instruction.Put put -> putValue(fields, put.field(), put.value());
            case Instruction.Add add ->
                putValue(fields, add.field(), getValue(fields, add.field()).add(add.delta()));
            case Instruction.Apply(String field, ServiceOperation operation, long argument) ->
                putValue(fields, field, operation.apply(getValue(fields, field), new Value.Int(argument)));
        };
    }

    private static Value getValue(Map<String, Value> fields, String field) {
        return fields.getOrDefault(field, Value.ABSENT);
    }

    /** A null {@code value} stands for an add that does not apply. */
    private static String putValue(Map<String, Value> fields, String field, @Nullable Value value) {
        if (value == null) {
            return ExecutedStep.FAILED;
        }
        fields.compute(field, (_, _) -> value.equals(Value.ABSENT) ? null : value);
        return ExecutedStep.WRITTEN;
    }
}
