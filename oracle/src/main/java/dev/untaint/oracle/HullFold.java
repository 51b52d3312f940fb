package dev.untaint.oracle;

import java.util.Objects;

/**
 * Folds the writes of one field into a {@link Hull}, as far as log nodes can know it. They cannot evaluate an operation
 * that ran on a value which an earlier repair made obsolete. Until that repair's compensation supplies the result, they
 * cannot tell whether a member's write matters, so leaving one out makes the field opaque.
 */
final class HullFold {
    private final ShardHistory shard;
    private final OperationEvaluator evaluator;
    private Hull hull = Hull.ABSENT;
    /** Steps of earlier epochs ran on a value that includes a removed write. */
    private int obsoleteUntilEpoch;

    private boolean hasUnknownResult;
    /** The depth of the member that explains a difference, or 0 if no optional write follows the last overwrite. */
    private int writerDepth;

    HullFold(ShardHistory shard, OperationEvaluator evaluator) {
        this.shard = shard;
        this.evaluator = evaluator;
    }

    boolean canChangeObservation(int op) {
        return hull.canChangeObservation(shard.getKind(op), shard.getArgument(op));
    }

    int getWriterDepth() {
        return writerDepth;
    }

    /** Notes a write that the earlier repair of {@code removalEpoch} removed. */
    void skipWrite(int removalEpoch) {
        obsoleteUntilEpoch = Math.max(obsoleteUntilEpoch, removalEpoch);
    }

    void applyWrite(int op) {
        if (shard.getKind(op).isOverwrite()) {
            obsoleteUntilEpoch = 0;
            writerDepth = 0;
        }
        update(op, computeHullAfter(op));
    }

    /** Applies a write that may be left out, because a member at {@code depth} made it. */
    void applyOptionalWrite(int op, int depth) {
        OpKind kind = shard.getKind(op);
        writerDepth = kind.isOverwrite() || !hull.isVariable() ? depth : Math.min(writerDepth, depth);
        update(op, kind == OpKind.APPLY ? Hull.OPAQUE : hull.merge(computeHullAfter(op)));
    }

    private void update(int op, Hull after) {
        boolean ranOnObsoleteValue = shard.getStepEpoch(shard.getStep(op)) < obsoleteUntilEpoch;
        hasUnknownResult = ranOnObsoleteValue && (hasUnknownResult || shard.getKind(op) == OpKind.APPLY);
        hull = hasUnknownResult && writerDepth > 0 ? Hull.OPAQUE : after;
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
