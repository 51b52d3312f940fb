package dev.untaint.core.step;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Expresses what a failed step has observed as reads of the state before it, since its writes are discarded. What
 * followed the step's own set or delete observed nothing, and a read that followed an operation observed the value. An
 * add observed only that it applies, which, like an at_least after it, is a bound of the value before the step.
 */
final class Observations {
    private static final BigInteger MIN_VALUE = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger MAX_VALUE = BigInteger.valueOf(Long.MAX_VALUE);

    private final KeyView key;
    private final List<Op> reads = new ArrayList<>();

    /** The fields of which no later op reveals more. */
    private final Set<String> settledFields = new HashSet<>();

    private final Set<String> appliedFields = new HashSet<>();

    /** The sum of the step's adds so far, which may exceed a long. */
    private final Map<String, BigInteger> addedSums = new HashMap<>();

    private Observations(KeyView key) {
        this.key = key;
    }

    static List<Op> listObservations(List<Op> ops, KeyView key) {
        Observations observations = new Observations(key);
        ops.forEach(observations::addOp);
        return observations.reads;
    }

    private void addOp(Op op) {
        switch (op) {
            case Op.Put put -> settledFields.add(put.field());
            case Op.Apply apply -> appliedFields.add(apply.field());
            case Op.FieldOp read when settledFields.contains(read.field()) -> {}
            case Op.FieldOp read when appliedFields.contains(read.field()) -> addGet(read.field());
            case Op.Add add -> addBoundsOfAdd(add.field(), BigInteger.valueOf(add.delta()));
            case Op.AtLeast check
            when addedSums.containsKey(check.field()) ->
                addBound(check.field(), BigInteger.valueOf(check.threshold()).subtract(addedSums.get(check.field())));
            case Op.Get get when addedSums.containsKey(get.field()) -> addGet(get.field());
            case Op.Get _, Op.GetAll _, Op.AtLeast _ -> reads.add(op);
            case Op.Send _, Op.Emit _ -> {}
        }
    }

    private void addGet(String field) {
        settledFields.add(field);
        reads.add(new Op.Get(field, key.getVersion(field)));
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
