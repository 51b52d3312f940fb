package dev.untaint.core.trace.field;

import dev.untaint.core.repair.Evaluation;
import org.jspecify.annotations.Nullable;

/** An evaluation for which a fold waits. The tracer's caller completes it between two calls. */
public final class PendingEvaluation {
    public final int shardId;
    public final Evaluation evaluation;

    /** An estimate of the size of {@link #evaluation}. */
    public final long byteCount;

    private Evaluation.@Nullable Result result;

    PendingEvaluation(int shardId, Evaluation evaluation, long byteCount) {
        this.shardId = shardId;
        this.evaluation = evaluation;
        this.byteCount = byteCount;
    }

    public void setResult(Evaluation.Result result) {
        this.result = result;
    }

    Evaluation.@Nullable Result findResult() {
        return result;
    }
}
