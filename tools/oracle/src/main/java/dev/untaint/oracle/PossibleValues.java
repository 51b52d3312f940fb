package dev.untaint.oracle;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the values that a field has when any subset of its optional writes is left out. A derived read needs them,
 * since a service-defined operation cannot be evaluated on the range of a {@link Hull}. Not thread-safe.
 */
final class PossibleValues {
    /** Each optional add can double the number of values. */
    private static final int MAX_VALUE_COUNT = 1 << 16;

    private final ShardHistory shard;
    private final OperationEvaluator evaluator;

    /** The writes that no derived read has needed yet. An optional one is stored as its bitwise complement. */
    private final IntArrayList pendingWrites = new IntArrayList();

    /** Null if every observation counts as different until the next overwrite. */
    private @Nullable Set<Value> values = Set.of(Value.ABSENT);

    PossibleValues(ShardHistory shard, OperationEvaluator evaluator) {
        this.shard = shard;
        this.evaluator = evaluator;
    }

    void addWrite(int op, boolean isOptional) {
        if (!isOptional && shard.getKind(op).isOverwrite()) {
            pendingWrites.clear();
            values = Set.of(Value.ABSENT);
        }
        pendingWrites.add(isOptional ? ~op : op);
    }

    boolean canChangeDerivedRead(int op) {
        for (int index = 0; index < pendingWrites.size() && values != null; index++) {
            int write = pendingWrites.getInt(index);
            values = computeValuesAfter(values, write < 0 ? ~write : write, write < 0);
        }
        pendingWrites.clear();
        return values == null
                || values.stream().anyMatch(value -> !DerivedReads.matchesRecord(shard, op, value, evaluator));
    }

    /** Returns null if an operation is left out or throws, or if the result exceeds {@link #MAX_VALUE_COUNT}. */
    private @Nullable Set<Value> computeValuesAfter(Set<Value> before, int op, boolean isOptional) {
        if (isOptional && shard.getKind(op) == OpKind.APPLY) {
            return null;
        }
        Set<Value> after = isOptional ? new HashSet<>(before) : new HashSet<>();
        for (Value value : before) {
            try {
                after.add(Objects.requireNonNullElse(shard.execute(op, value, evaluator), value));
            } catch (RuntimeException _) {
                return null;
            }
        }
        return after.size() > MAX_VALUE_COUNT ? null : after;
    }
}
