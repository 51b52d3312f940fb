package dev.untaint.oracle;

import org.jspecify.annotations.Nullable;

/** Evaluates an {@link Op.DerivedRead} on a value that its field may have had before the step. */
final class DerivedReads {
    private DerivedReads() {}

    /** Returns whether each update of {@code op} applies to {@code before}, and each read has its recorded result. */
    static boolean matchesRecord(ShardHistory shard, int op, Value before, OperationEvaluator evaluator) {
        Value value = before;
        for (Op.DiscardedUpdate update : shard.getDerivedRead(op).updates()) {
            Value result = applyUpdate(shard.getId().service(), update, value, evaluator);
            if (result == null || !matchesReads(update, result)) {
                return false;
            }
            value = result;
        }
        return true;
    }

    /** Returns null if an add does not apply or an operation throws. */
    private static @Nullable Value applyUpdate(
            String service, Op.DiscardedUpdate update, Value value, OperationEvaluator evaluator) {
        String operation = update.operation();
        if (operation == null) {
            return Arithmetic.computeSum(value, ((Value.Int) update.argument()).number());
        }
        try {
            return evaluator.evaluate(service, operation, value, update.argument());
        } catch (RuntimeException _) {
            // An evaluator that lacks the operation throws on the real value too, which fails Check.HISTORY.
            return null;
        }
    }

    private static boolean matchesReads(Op.DiscardedUpdate update, Value result) {
        for (Op.AtLeast check : update.checks()) {
            if (Arithmetic.isAtLeast(result, check.threshold()) != check.result()) {
                return false;
            }
        }
        return update.readValue() == null || result.equals(update.readValue());
    }
}
