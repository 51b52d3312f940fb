package dev.untaint.core.replay.field;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import dev.untaint.core.replay.access.Access;
import org.jspecify.annotations.Nullable;

/** The result of one access to a corrected value. */
final class AccessResult {
    Value value;
    boolean uncertain;
    boolean lostOperation;

    /** The step would see something else than it has. */
    boolean differs;

    /** An observation could not be checked, because the value was uncertain. */
    boolean undecided;

    /** An operation needs an executor, and its input is known. */
    boolean unevaluated;

    /** That input, and the number of the access's writes before that operation. */
    Value unevaluatedInput = Value.ABSENT;

    int unevaluatedIndex;

    private final FieldState field;
    private int writeCount;

    /** {@code entry} is null if the field has the value {@code recorded} before the access. */
    AccessResult(FieldState field, Value recorded, @Nullable DirtyValue entry, @Nullable Access access) {
        this.field = field;
        value = entry == null ? recorded : entry.corrected();
        uncertain = entry != null && entry.uncertain();
        lostOperation = entry != null && entry.lostOperation();
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            switch (access.getPart(index)) {
                case Access.Get(Value result) -> get(result == null ? recorded : result, access);
                case Access.AtLeast(long threshold, boolean result) -> observe(value.isAtLeast(threshold) == result);
                case Access.Add(long delta) -> add(delta);
                case Access.Put(Value after) -> put(after);
                case Access.Apply(Op.Apply op) -> apply(op);
                case Access.Sequence _ -> throw new IllegalArgumentException("a sequence is nested");
            }
            writeCount += Access.hasWrite(access.getPart(index)) ? 1 : 0;
        }
    }

    private void get(Value expected, Access access) {
        boolean isSame = value.equals(expected);
        observe(isSame);
        if (!isSame && !uncertain && field.scope.context.replays && Access.hasWrite(access)) {
            // Until the step has run again, its old result is a better guess than its old writes on another value.
            value = expected;
        }
    }

    private void add(long delta) {
        Value sum = value.add(delta);
        observe(sum != null);
        value = sum == null ? value : sum;
    }

    private void put(Value after) {
        value = after;
        uncertain = false;
        lostOperation = false;
    }

    private void apply(Op.Apply op) {
        if (op.hasLegacyJson() && !uncertain && !value.equals(op.before())) {
            field.countLegacyOperation();
        }
        Value after = uncertain || value.equals(op.before())
                ? op.after()
                : field.getOperations().findResult(op, value);
        if (after != null) {
            value = after;
        } else if (field.getOperations().hasFailed(op, value)) {
            differs = true;
        } else {
            unevaluatedInput = value;
            unevaluatedIndex = writeCount;
            value = op.after();
            uncertain = true;
            unevaluated = true;
        }
    }

    private void observe(boolean isSame) {
        differs |= lostOperation || (!isSame && !uncertain);
        undecided |= uncertain;
    }
}
