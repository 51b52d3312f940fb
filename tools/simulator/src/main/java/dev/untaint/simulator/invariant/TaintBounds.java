package dev.untaint.simulator.invariant;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the requests that every valid closure of some marked requests has, without the tracer. Where tainted writes
 * cancel out, the order of tracing decides who joins. So this keeps the set of clean values that each field can have:
 * a request is a possible member if one of them changes its observation, and a certain member if all do.
 */
final class TaintBounds {
    private static final int MAX_CLEAN_VALUES = 32;

    private static final class Field {
        final Set<Value> cleanValues = new HashSet<>(Set.of(Value.ABSENT));
        Value realValue = Value.ABSENT;
        /** The clean value may be any. */
        boolean isUnbounded;
        /** When the last certain member joined whose write {@link #cleanValues} lacks. */
        long timestamp;
    }

    private final Map<Long, Long> emitterIds;
    private final Set<Long> possibleIds = new HashSet<>();
    /** For each certain member, a logical time at which the durable records sufficed to find it. */
    private final Map<Long, Long> joinTimestamps = new HashMap<>();

    private final Map<Long, DurableRecord> sendingSteps = new HashMap<>();

    /** Records that precede the first certain member may expire. */
    private long retainedTimestamp = DurableState.NEVER;

    /**
     * Computes the bounds.
     *
     * @param steps in commit order, without those of the requests that are removed in {@code epoch}
     */
    TaintBounds(
            ReferenceModel model,
            int epoch,
            List<DurableRecord> steps,
            Predicate<RequestInfo> mayBeMarked,
            Predicate<RequestInfo> isMarked) {
        emitterIds = model.findSurvivingEmitterIds(epoch);
        steps.stream()
                .map(TaintBounds::getRequest)
                .filter(mayBeMarked)
                .forEach(request -> possibleIds.add(request.id()));
        foldToFixedPoint(steps);
        for (DurableRecord durable : steps) {
            if (isMarked.test(getRequest(durable))) {
                joinTimestamps.putIfAbsent(getRequest(durable).id(), durable.timestamp());
                retainedTimestamp = Math.min(retainedTimestamp, durable.timestamp());
            }
        }
        foldToFixedPoint(steps);
    }

    boolean isCertainMember(long requestId, long timestamp) {
        return joinTimestamps.getOrDefault(requestId, DurableState.NEVER) <= timestamp;
    }

    boolean isPossibleMember(long requestId) {
        return possibleIds.contains(requestId);
    }

    /** Returns {@link Ids#NONE} for a client's request, and if the sending step may have expired. */
    long findRetainedSenderId(long requestId) {
        DurableRecord step = sendingSteps.get(requestId);
        return step != null && step.timestamp() >= retainedTimestamp
                ? getRequest(step).id()
                : Ids.NONE;
    }

    private static RequestInfo getRequest(DurableRecord durable) {
        return ((StreamRecord.Step) durable.record()).request();
    }

    private void foldToFixedPoint(List<DurableRecord> steps) {
        int memberCount;
        do {
            memberCount = possibleIds.size() + joinTimestamps.size();
            Map<ServiceKey, Map<String, Field>> keys = new HashMap<>();
            for (DurableRecord durable : steps) {
                StreamRecord.Step step = (StreamRecord.Step) durable.record();
                Map<String, Field> fields = keys.computeIfAbsent(
                        new ServiceKey(durable.shard().service(), step.key()), _ -> new HashMap<>());
                foldCause(durable, step);
                Set<String> derivedFields = new HashSet<>();
                step.ops().forEach(op -> foldOp(durable, op, fields, derivedFields));
            }
        } while (memberCount < possibleIds.size() + joinTimestamps.size());
    }

    private void foldCause(DurableRecord durable, StreamRecord.Step step) {
        Long emitterId = emitterIds.get(step.request().id());
        if (emitterId != null && possibleIds.contains(emitterId)) {
            possibleIds.add(step.request().id());
        }
        if (emitterId != null && step.callPath().isEmpty() && durable.timestamp() >= retainedTimestamp) {
            addCertainMember(step.request().id(), durable, joinTimestamps.getOrDefault(emitterId, DurableState.NEVER));
        }
    }

    /** {@code derivedFields} has the fields of the step's earlier derived reads, which a get_all does not observe. */
    private void foldOp(DurableRecord durable, Op op, Map<String, Field> fields, Set<String> derivedFields) {
        Function<Op.FieldOp, Field> getField = access -> fields.computeIfAbsent(access.field(), _ -> new Field());
        switch (op) {
            case Op.Get get -> observeField(durable, getField.apply(get), value -> value);
            case Op.DerivedRead read -> {
                derivedFields.add(read.field());
                if (!read.updates().isEmpty()) {
                    observeField(durable, getField.apply(read), value -> matchesReads(read, value));
                }
            }
            case Op.GetAll _ ->
                fields.entrySet().stream()
                        .filter(entry -> !derivedFields.contains(entry.getKey()))
                        .forEach(entry -> observeField(durable, entry.getValue(), value -> value));
            case Op.AtLeast guard ->
                observeField(durable, getField.apply(guard), value -> value.isAtLeast(guard.threshold()));
            case Op.Add add -> {
                observeField(durable, getField.apply(add), value -> value.add(add.delta()) != null);
                writeField(durable, getField.apply(add), add);
            }
            case Op.Write write -> writeField(durable, getField.apply(write), write);
            case Op.Send send -> {
                sendingSteps.put(send.childId(), durable);
                if (possibleIds.contains(getRequest(durable).id())) {
                    possibleIds.add(send.childId());
                }
                addCertainMember(send.childId(), durable, getJoinTimestamp(durable));
            }
            case Op.Emit _ -> {}
        }
    }

    private static boolean matchesReads(Op.DerivedRead read, Value before) {
        Value value = before;
        for (Op.DiscardedUpdate update : read.updates()) {
            String operation = update.operation();
            value = operation == null
                    ? value.add(((Value.Int) update.argument()).value())
                    : ServiceOperation.valueOf(operation).apply(value, update.argument());
            if (value == null || !update.matchesReads(value)) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@link DurableState#NEVER} unless the step is retained, and belongs to a certain member. */
    private long getJoinTimestamp(DurableRecord durable) {
        return durable.timestamp() < retainedTimestamp
                ? DurableState.NEVER
                : joinTimestamps.getOrDefault(getRequest(durable).id(), DurableState.NEVER);
    }

    private void addCertainMember(long requestId, DurableRecord evidence, long causeTimestamp) {
        if (causeTimestamp != DurableState.NEVER) {
            joinTimestamps.merge(requestId, Math.max(evidence.timestamp(), causeTimestamp), Math::min);
        }
    }

    private void observeField(DurableRecord durable, Field field, Function<Value, Object> observe) {
        Predicate<Value> differs = value -> !observe.apply(value).equals(observe.apply(field.realValue));
        if (field.isUnbounded || field.cleanValues.stream().anyMatch(differs)) {
            possibleIds.add(getRequest(durable).id());
        }
        if (!field.isUnbounded && field.cleanValues.stream().allMatch(differs)) {
            addCertainMember(getRequest(durable).id(), durable, field.timestamp);
        }
    }

    private void writeField(DurableRecord durable, Field field, Op.Write write) {
        Function<Value, Value> apply =
                value -> Objects.requireNonNullElse(ReferenceModel.applyWrite(write, value), value);
        boolean mayBeSkipped = possibleIds.contains(getRequest(durable).id());
        if (write instanceof Op.Apply) {
            // The tracer cannot evaluate an operation, so it takes the result as different.
            field.isUnbounded |= mayBeSkipped || !field.cleanValues.equals(Set.of(field.realValue));
        } else if (write instanceof Op.Put) {
            field.isUnbounded &= mayBeSkipped;
        }
        field.realValue = apply.apply(field.realValue);
        if (getJoinTimestamp(durable) != DurableState.NEVER) {
            field.timestamp = Math.max(field.timestamp, getJoinTimestamp(durable));
            return;
        }
        List<Value> written = field.cleanValues.stream().map(apply).toList();
        field.isUnbounded |= mayBeSkipped && written.size() > MAX_CLEAN_VALUES;
        if (!mayBeSkipped || field.isUnbounded) {
            field.cleanValues.clear();
        }
        field.cleanValues.addAll(written);
    }
}
