package dev.untaint.model.step;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;

/** Compares what two runs of a handler did. */
public final class OpComparison {
    private OpComparison() {}

    /** Ignores what the handler cannot see: versions, and the values before a write and after an apply. */
    public static boolean isSameAction(Op left, Op right) {
        return switch (left) {
            case Op.Get get -> right instanceof Op.Get other && get.field().equals(other.field());
            case Op.DerivedRead read ->
                right instanceof Op.DerivedRead other
                        && read.field().equals(other.field())
                        && read.updates().equals(other.updates());
            case Op.GetAll _, Op.AtLeast _ -> left.equals(right);
            case Op.Put put ->
                right instanceof Op.Put other
                        && put.field().equals(other.field())
                        && put.after().equals(other.after());
            case Op.Add add ->
                right instanceof Op.Add other && add.field().equals(other.field()) && add.delta() == other.delta();
            case Op.Apply apply ->
                right instanceof Op.Apply other
                        && apply.field().equals(other.field())
                        && apply.operation().equals(other.operation())
                        && apply.argument().equals(other.argument());
            case Op.Send send ->
                right instanceof Op.Send other
                        && send.childId() == other.childId()
                        && send.service().equals(other.service())
                        && send.key().equals(other.key())
                        && send.handler().equals(other.handler())
                        && send.delayMillis() == other.delayMillis()
                        && Arrays.equals(send.input(), other.input());
            case Op.Emit emit ->
                right instanceof Op.Emit other
                        && emit.effectId() == other.effectId()
                        && emit.type().equals(other.type())
                        && emit.delayMillis() == other.delayMillis()
                        && Arrays.equals(emit.payload(), other.payload());
        };
    }

    public static boolean areSameActions(List<Op> left, List<Op> right) {
        return matchAll(left, right, OpComparison::isSameAction);
    }

    public static boolean isSameOutput(RecordedOutput left, RecordedOutput right) {
        return left.outcome() == right.outcome() && Arrays.equals(left.body(), right.body());
    }

    /** Returns whether the lists have one size, and {@code matches} holds at each index. */
    public static <T> boolean matchAll(List<T> left, List<T> right, BiPredicate<T, T> matches) {
        if (left.size() != right.size()) {
            return false;
        }
        for (int index = 0; index < left.size(); index++) {
            if (!matches.test(left.get(index), right.get(index))) {
                return false;
            }
        }
        return true;
    }
}
