package dev.untaint.model.step;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Expresses what a failed step has observed as reads of the state before it, since its writes are discarded. What
 * followed the step's own set or delete observed nothing, and what followed an operation is an {@link Op.DerivedRead}.
 * Any other add observed only that it applies, which, like an at_least after it, is a bound of the value before the
 * step. The first get_all is preceded by a derived read of each field whose earlier value it does not reveal.
 */
final class Observations {
    private static final BigInteger MIN_VALUE = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger MAX_VALUE = BigInteger.valueOf(Long.MAX_VALUE);

    private final KeyView key;
    private final List<Op> reads = new ArrayList<>();

    /** The fields of which no later op reveals more. */
    private final Set<String> settledFields = new HashSet<>();

    private final Set<String> appliedFields = new HashSet<>();
    private final Map<String, Value> writtenValues = new LinkedHashMap<>();
    private final Map<String, List<Op.DiscardedUpdate>> updatesByField = new HashMap<>();

    /** For each field with an observation after an operation, the number of updates up to the last such observation. */
    private final Map<String, Integer> observedUpdateCounts = new LinkedHashMap<>();

    /** The fields whose value before the step it has read. */
    private final Set<String> readFields = new HashSet<>();

    /** The sum of the step's adds so far, which may exceed a long. */
    private final Map<String, BigInteger> addedSums = new HashMap<>();

    /** No later get_all reveals more. */
    private boolean isKeySettled;

    private Observations(KeyView key, boolean isKeySettled) {
        this.key = key;
        this.isKeySettled = isKeySettled;
    }

    /** With {@code observesStoredKey}, a get_all observes all fields before the step, whatever the step has written. */
    static List<Op> listObservations(List<Op> ops, KeyView key, boolean observesStoredKey) {
        Observations observations = new Observations(key, observesStoredKey);
        ops.forEach(observations::addOp);
        observations.observedUpdateCounts.forEach(observations::addDerivedRead);
        return observations.reads;
    }

    private void addOp(Op op) {
        if (op instanceof Op.Write write) {
            writtenValues.put(write.field(), write.after());
        }
        switch (op) {
            case Op.Put put -> settledFields.add(put.field());
            case Op.FieldOp read when settledFields.contains(read.field()) -> {}
            case Op.Apply apply -> {
                appliedFields.add(apply.field());
                addUpdate(apply.field(), apply.operation(), apply.argument());
            }
            case Op.FieldOp read when appliedFields.contains(read.field()) -> addObservationOfResult(read);
            case Op.Add add -> {
                addUpdate(add.field(), null, new Value.Int(add.delta()));
                addBoundsOfAdd(add.field(), BigInteger.valueOf(add.delta()));
            }
            case Op.AtLeast check
            when addedSums.containsKey(check.field()) -> {
                getUpdates(check.field()).getLast().checks().add(check);
                addBound(check.field(), BigInteger.valueOf(check.threshold()).subtract(addedSums.get(check.field())));
            }
            case Op.Get get when addedSums.containsKey(get.field()) -> addGet(get.field());
            case Op.Get get -> {
                readFields.add(get.field());
                reads.add(op);
            }
            case Op.GetAll _ -> {
                if (!isKeySettled) {
                    writtenValues.keySet().forEach(this::addScanOfWrittenField);
                    observedUpdateCounts.clear();
                    isKeySettled = true;
                }
                reads.add(op);
            }
            case Op.AtLeast _, Op.DerivedRead _ -> reads.add(op);
            case Op.Send _, Op.Emit _ -> {}
        }
    }

    private void addUpdate(String field, @Nullable String operation, Value argument) {
        getUpdates(field).add(new Op.DiscardedUpdate(operation, argument, new ArrayList<>(), null));
    }

    private List<Op.DiscardedUpdate> getUpdates(String field) {
        return updatesByField.computeIfAbsent(field, _ -> new ArrayList<>());
    }

    private void addObservationOfResult(Op.FieldOp op) {
        String field = op.field();
        List<Op.DiscardedUpdate> updates = getUpdates(field);
        switch (op) {
            case Op.Add add -> addUpdate(field, null, new Value.Int(add.delta()));
            case Op.AtLeast check -> updates.getLast().checks().add(check);
            default -> addGetOfResult(field);
        }
        observedUpdateCounts.put(field, updates.size());
    }

    private void addGetOfResult(String field) {
        List<Op.DiscardedUpdate> updates = getUpdates(field);
        Op.DiscardedUpdate last = updates.removeLast();
        updates.add(new Op.DiscardedUpdate(last.operation(), last.argument(), last.checks(), writtenValues.get(field)));
        settledFields.add(field);
    }

    /** Adds nothing for a sum that reveals the value before the step, which the get_all itself observes. */
    private void addScanOfWrittenField(String field) {
        if (settledFields.contains(field)) {
            addDerivedRead(field, observedUpdateCounts.getOrDefault(field, 0));
        } else if (appliedFields.contains(field)) {
            addGetOfResult(field);
            addDerivedRead(field, getUpdates(field).size());
        } else if (wasZeroOrAbsent(field)) {
            addGet(field);
            addDerivedRead(field, 0);
        }
    }

    private void addDerivedRead(String field, int updateCount) {
        if (!readFields.contains(field)) {
            List<Op.DiscardedUpdate> updates = getUpdates(field);
            reads.add(new Op.DerivedRead(field, key.getVersion(field), List.copyOf(updates.subList(0, updateCount))));
        }
    }

    /** Adds a read of a sum, which does not distinguish an absent field from 0. */
    private void addGet(String field) {
        settledFields.add(field);
        if (wasZeroOrAbsent(field)) {
            addBound(field, BigInteger.ZERO);
            addBound(field, BigInteger.ONE);
        } else {
            reads.add(new Op.Get(field, key.getVersion(field)));
        }
    }

    private boolean wasZeroOrAbsent(String field) {
        Value before = key.getValue(field);
        return before.isAtLeast(0) && !before.isAtLeast(1);
    }

    private void addBoundsOfAdd(String field, BigInteger delta) {
        boolean first = !addedSums.containsKey(field);
        BigInteger sum = addedSums.merge(field, delta, BigInteger::add);
        if (sum.signum() < 0) {
            addBound(field, MIN_VALUE.subtract(sum));
            return;
        }
        if (first) {
            reads.add(new Op.AtLeast(field, Long.MIN_VALUE, true, true)); // It is no byte string.
        }
        addBound(field, MAX_VALUE.subtract(sum).add(BigInteger.ONE));
    }

    /** Outside the range of a long, {@code threshold} gives one result for all integers. */
    private void addBound(String field, BigInteger threshold) {
        if (threshold.bitLength() < Long.SIZE) {
            Value before = key.getValue(field);
            reads.add(new Op.AtLeast(field, threshold.longValue(), before.isAtLeast(threshold.longValue()), true));
        }
    }
}
