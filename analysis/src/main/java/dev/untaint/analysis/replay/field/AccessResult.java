package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.fold.SubsetRange;
import dev.untaint.analysis.replay.access.Access;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem.OperationCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of one access to a corrected value. */
final class AccessResult {
    Value value;
    boolean uncertain;
    boolean lostOperation;

    /** See {@link DirtyValue#subsetRange}. */
    @Nullable SubsetRange subsetRange;

    /** The step would see something else than it has. */
    boolean differs;

    /** An observation could not be checked, because the value was uncertain. */
    boolean undecided;

    /** An operation needs an executor, and its input is known. */
    boolean unevaluated;

    /** That input, and the number of the access's writes before that operation. */
    Value unevaluatedInput = Value.ABSENT;

    int unevaluatedIndex;

    /** The rest of a failed step's updates, if the operation is one of those. */
    List<OperationCall> unevaluatedUpdates = List.of();

    private final FieldState field;
    private final @Nullable Access rerunAccess;
    private int writeCount;

    /** {@code entry} is null if the field has the value {@code recorded} before the access. */
    AccessResult(FieldState field, Value recorded, @Nullable DirtyValue entry, @Nullable Access access) {
        this(field, recorded, entry, access, null);
    }

    /** The operations of {@code rerunAccess} need no executor, since a handler has just evaluated them. */
    AccessResult(
            FieldState field,
            Value recorded,
            @Nullable DirtyValue entry,
            @Nullable Access access,
            @Nullable Access rerunAccess) {
        this.field = field;
        this.rerunAccess = rerunAccess;
        value = entry == null ? recorded : entry.corrected();
        uncertain = entry != null && entry.uncertain();
        lostOperation = entry != null && entry.lostOperation();
        subsetRange = entry == null ? null : entry.subsetRange();
        for (int index = 0; access != null && index < access.getPartCount(); index++) {
            switch (access.getPart(index)) {
                case Access.Get(Value result) -> get(result == null ? recorded : result, access);
                case Access.AtLeast(long threshold, boolean result) -> checkAtLeast(threshold, result);
                case Access.Add(long delta) -> add(delta);
                case Access.Put(Value after) -> put(after);
                case Access.Apply(Op.Apply op) -> apply(op);
                case Access.DerivedRead read -> repeatUpdates(read, recorded);
                case Access.Sequence _ -> throw new IllegalArgumentException("a sequence is nested");
            }
            writeCount += Access.hasWrite(access.getPart(index)) ? 1 : 0;
        }
    }

    private void get(Value expected, Access access) {
        boolean isSame = value.equals(expected);
        observe(isSame);
        differs |= subsetRange != null;
        if (!isSame && !uncertain && field.scope.context.replays && Access.hasWrite(access)) {
            // Until the step has run again, its old result is a better guess than its old writes on another value.
            value = expected;
        }
    }

    private void checkAtLeast(long threshold, boolean result) {
        observe(value.isAtLeast(threshold) == result);
        differs |= subsetRange != null && subsetRange.changesAtLeast(value, threshold);
    }

    private void add(long delta) {
        differs |= subsetRange != null && subsetRange.changesAdd(value, delta);
        Value sum = value.add(delta);
        observe(sum != null);
        value = sum == null ? value : sum;
    }

    private void put(Value after) {
        value = after;
        uncertain = false;
        lostOperation = false;
        subsetRange = null;
    }

    /** Extends {@link #subsetRange} by the writes of a member, which the repair may keep. */
    void includeMemberWrites(List<Op> writes) {
        for (Op write : writes) {
            SubsetRange range = subsetRange == null ? SubsetRange.EMPTY : subsetRange;
            subsetRange = switch (write) {
                case Op.Put put when subsetRange == null && put.after().equals(value) -> null;
                case Op.Put put -> range.includePut(value, put.after());
                case Op.Add add when add.delta() == 0 && value instanceof Value.Int -> subsetRange;
                case Op.Add add -> range.includeAdd(add.delta());
                default -> SubsetRange.UNBOUNDED;
            };
        }
    }

    private void apply(Op.Apply op) {
        subsetRange = subsetRange == null ? null : SubsetRange.UNBOUNDED;
        if (uncertain || value.equals(op.before())) {
            value = op.after();
            return;
        }
        if (op.hasLegacyJson()) {
            field.countLegacyOperation();
        }
        OperationCall call = OperationCall.createRepetition(op);
        Value after = findResult(call);
        String error = field.getOperations().findError(call, value);
        if (after != null) {
            value = after;
        } else if (error == null) {
            unevaluatedInput = value;
            unevaluatedIndex = writeCount;
            value = op.after();
            uncertain = true;
            unevaluated = true;
        } else if (field.scope.context.replays) {
            differs = true;
        } else {
            throw field.getOperations().createRefusal(call, error);
        }
    }

    private @Nullable Value findResult(OperationCall call) {
        for (int index = 0; rerunAccess != null && index < rerunAccess.getPartCount(); index++) {
            if (rerunAccess.getPart(index) instanceof Access.Apply(Op.Apply op)
                    && op.before().equals(value)
                    && OperationCall.createRepetition(op).equals(call)) {
                return op.after();
            }
        }
        return field.getOperations().findResult(call, value);
    }

    private void repeatUpdates(Access.DerivedRead read, Value recorded) {
        if (read.updates().isEmpty()) {
            return;
        }
        observe(true);
        differs |= subsetRange != null;
        if (uncertain || differs || value.equals(read.before() == null ? recorded : read.before())) {
            return;
        }
        List<OperationCall> calls = OperationCall.listRepetitions(read.updates());
        Value current = value;
        for (int index = 0; index < calls.size(); index++) {
            OperationCall call = calls.get(index);
            Value after = call.isAdd()
                    ? call.applyAdd(current)
                    : field.getOperations().findResult(call, current);
            if (after == null && !call.isAdd() && field.getOperations().findError(call, current) == null) {
                unevaluatedInput = current;
                unevaluatedUpdates = calls.subList(index, calls.size());
                unevaluated = true;
                undecided = true;
                return;
            } else if (after == null || !read.updates().get(index).matchesReads(after)) {
                differs = true;
                return;
            }
            current = after;
        }
    }

    private void observe(boolean isSame) {
        differs |= lostOperation || (!isSame && !uncertain);
        undecided |= uncertain;
    }
}
