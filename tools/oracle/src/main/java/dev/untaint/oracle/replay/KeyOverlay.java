package dev.untaint.oracle.replay;

import dev.untaint.oracle.Arithmetic;
import dev.untaint.oracle.Op;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The fields of one key as a step sees them: its own writes on top of {@code base}. */
final class KeyOverlay {
    private final String service;
    private final Map<String, Value> base;
    private final OperationEvaluator evaluator;
    private Map<String, Value> writes = Map.of();

    KeyOverlay(String service, Map<String, Value> base, OperationEvaluator evaluator) {
        this.service = service;
        this.base = base;
        this.evaluator = evaluator;
    }

    Map<String, Value> getWrites() {
        return writes;
    }

    Value getValue(String field) {
        Value written = writes.get(field);
        return written != null ? written : base.getOrDefault(field, Value.ABSENT);
    }

    NavigableMap<String, Value> getAll() {
        NavigableMap<String, Value> fields = new TreeMap<>(base);
        fields.putAll(writes);
        fields.values().removeIf(Value.ABSENT::equals);
        return fields;
    }

    int countFields() {
        int count = base.size();
        for (Map.Entry<String, Value> write : writes.entrySet()) {
            count += (write.getValue().equals(Value.ABSENT) ? 0 : 1) - (base.containsKey(write.getKey()) ? 1 : 0);
        }
        return count;
    }

    /** Returns what {@code action} observes. For an add that is whether it applies, and else true if it is no read. */
    Object runAction(Action action) {
        return switch (action) {
            case Action.Get(String field) -> getValue(field);
            case Action.GetAll _ -> getAll();
            case Action.DerivedRead read -> runDerivedRead(read);
            case Action.AtLeast(String field, long threshold) -> Arithmetic.isAtLeast(getValue(field), threshold);
            case Action.Put(String field, Value value) -> writeField(field, value);
            case Action.Add(String field, long delta) ->
                writeField(field, Arithmetic.computeSum(getValue(field), delta));
            case Action.Apply(String field, String operation, Value argument) ->
                writeField(field, evaluator.evaluate(service, operation, getValue(field), argument));
            case Action.Send _, Action.Emit _ -> true;
        };
    }

    List<Object> runActions(List<Action> actions) {
        List<Object> observations = new ArrayList<>(actions.size());
        for (Action action : actions) {
            Object observation = runAction(action);
            if (observation instanceof Map<?, ?> fields) {
                for (Action earlier : actions.subList(0, observations.size())) {
                    if (earlier instanceof Action.DerivedRead read) {
                        fields.remove(read.field());
                    }
                }
            }
            observations.add(observation);
        }
        return observations;
    }

    /** Like {@link #runActions}, and then writes to {@code base}. */
    List<Object> commitActions(List<Action> actions) {
        List<Object> observations = runActions(actions);
        writes.forEach((field, value) -> State.putField(base, field, value));
        return observations;
    }

    /** Returns the part of {@code base} from which {@code actions} get the same observations. Small adds apply to 0. */
    Map<String, Value> copyReadFields(List<Action> actions) {
        Map<String, Value> fields = new HashMap<>();
        for (Action action : actions) {
            if (action instanceof Action.GetAll) {
                return Map.copyOf(base);
            } else if (action instanceof Action.FieldAction read
                    && (!(action instanceof Action.Write)
                            || (action instanceof Action.Add add && add.delta() != (int) add.delta()))) {
                fields.computeIfAbsent(read.field(), base::get);
            }
        }
        return Map.copyOf(fields);
    }

    /** Returns the updates of {@code read} that apply, with the results of its reads. */
    Op.DerivedRead runDerivedRead(Action.DerivedRead read) {
        KeyOverlay scratch = new KeyOverlay(service, base, evaluator);
        List<Op.DiscardedUpdate> updates = new ArrayList<>();
        for (Action.FieldAction action : read.actions()) {
            Object result = scratch.runAction(action);
            if (action instanceof Action.AtLeast(String field, long threshold)) {
                updates.getLast().checks().add(new Op.AtLeast(field, threshold, result.equals(true)));
            } else if (result.equals(false)) {
                break;
            } else if (action instanceof Action.Add add) {
                updates.add(new Op.DiscardedUpdate(null, Value.of(add.delta()), new ArrayList<>(), null));
            } else if (action instanceof Action.Apply apply) {
                updates.add(new Op.DiscardedUpdate(apply.operation(), apply.argument(), new ArrayList<>(), null));
            } else {
                Op.DiscardedUpdate last = updates.removeLast();
                updates.add(new Op.DiscardedUpdate(last.operation(), last.argument(), last.checks(), (Value) result));
            }
        }
        return new Op.DerivedRead(read.field(), Op.Get.UNKNOWN_VERSION, updates);
    }

    private boolean writeField(String field, @Nullable Value value) {
        if (value != null) {
            writes = writes.isEmpty() ? new HashMap<>() : writes;
            writes.put(field, value);
        }
        return value != null;
    }
}
