package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The present fields of all keys. */
class State {
    private final Map<Key, Map<String, Value>> keys = new HashMap<>();
    private final OperationEvaluator evaluator;

    State(OperationEvaluator evaluator) {
        this.evaluator = evaluator;
    }

    Map<String, Value> getFields(Key key) {
        return keys.getOrDefault(key, Map.of());
    }

    /** The next accesses belong to a step with {@code order}. */
    void advanceTo(Order order) {}

    Set<Key> getKeys() {
        return keys.keySet();
    }

    KeyOverlay createOverlay(Key key) {
        return createOverlay(key, getFields(key));
    }

    KeyOverlay createOverlay(Key key, Map<String, Value> fields) {
        return new KeyOverlay(key.service(), fields, evaluator);
    }

    void writeField(Key key, String field, Value value) {
        putField(keys.computeIfAbsent(key, _ -> new Object2ObjectOpenHashMap<>(1)), field, value);
    }

    static void putField(Map<String, Value> fields, String field, Value value) {
        if (value.equals(Value.ABSENT)) {
            fields.remove(field);
        } else {
            fields.put(field, value);
        }
    }

    List<RepairResult.FieldChange> listChangesTo(State after) {
        List<RepairResult.FieldChange> changes = new ArrayList<>();
        keys.forEach((key, fields) -> fields.forEach((field, value) -> {
            Value other = after.getFields(key).getOrDefault(field, Value.ABSENT);
            if (!value.equals(other)) {
                changes.add(new RepairResult.FieldChange(key, field, value, other));
            }
        }));
        after.keys.forEach((key, fields) -> fields.forEach((field, value) -> {
            if (!getFields(key).containsKey(field)) {
                changes.add(new RepairResult.FieldChange(key, field, Value.ABSENT, value));
            }
        }));
        return changes;
    }

    /** Returns the fields on which any version of a handler can repeat a step with {@code actions}. */
    Map<String, Value> copyFields(Key key, List<Action> actions) {
        return Map.copyOf(getFields(key));
    }
}
