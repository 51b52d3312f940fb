package dev.untaint.oracle;

import java.util.Objects;

/** Folds the writes of one field into a {@link Hull}. */
final class HullFold {
    private final ShardHistory shard;
    private final OperationEvaluator evaluator;
    private final PossibleValues possibleValues;
    private Hull hull = Hull.ABSENT;

    /** The depth of the member that explains a difference, or 0 if no optional write follows the last overwrite. */
    private int writerDepth;

    HullFold(ShardHistory shard, OperationEvaluator evaluator) {
        this.shard = shard;
        this.evaluator = evaluator;
        possibleValues = new PossibleValues(shard, evaluator);
    }

    boolean canChangeObservation(int op) {
        return hull.canChangeObservation(shard.getKind(op), shard.getArgument(op))
                && (shard.getKind(op) != OpKind.DERIVED_READ || possibleValues.canChangeDerivedRead(op));
    }

    int getWriterDepth() {
        return writerDepth;
    }

    void applyWrite(int op) {
        if (shard.getKind(op).isOverwrite()) {

            writerDepth = 0;
        }
        hull = computeHullAfter(op);
        possibleValues.addWrite(op, false);
    }

    /** Applies a write that may be left out, because a member at {@code depth} made it. */
    void applyOptionalWrite(int op, int depth) {
        OpKind kind = shard.getKind(op);
        writerDepth = kind.isOverwrite() || !hull.isVariable() ? depth : Math.min(writerDepth, depth);
        hull = kind == OpKind.APPLY ? Hull.OPAQUE : hull.merge(computeHullAfter(op));
        possibleValues.addWrite(op, true);
    }

    private Hull computeHullAfter(int op) {
        OpKind kind = shard.getKind(op);
        if (kind == OpKind.ADD) {
            return hull.add(shard.getArgument(op));
        }
        if (kind == OpKind.APPLY && hull.isVariable()) {
            return Hull.OPAQUE;
        }
        return Hull.of(Objects.requireNonNull(shard.execute(op, hull.getValue(), evaluator)));
    }
}
