package dev.untaint.analysis.trace.field;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.model.repair.Evaluation;
import org.jspecify.annotations.Nullable;

/** An evaluation for which a fold waits. The tracer's caller completes it between two calls. */
public final class PendingEvaluation {
    /** The operations of one evaluation end after this many bytes. */
    static final int MAX_OPERATION_BYTES = 256 << 10;

    public final int shardId;
    public final Evaluation evaluation;

    /** An estimate of the size of {@link #evaluation}. */
    public final long byteCount;

    private Evaluation.@Nullable Result result;
    private boolean isCancelled;

    PendingEvaluation(int shardId, Evaluation evaluation) {
        this.shardId = shardId;
        this.evaluation = evaluation;
        byteCount = EventBlock.getValueBytes(evaluation.base())
                + evaluation.operations().stream()
                        .mapToLong(EventBlock::getCallBytes)
                        .sum();
    }

    public void setResult(Evaluation.Result result) {
        this.result = result;
    }

    /** Lets the tracer continue without a result. The fold requests one again if it still needs it. */
    public void cancel() {
        isCancelled = true;
    }

    boolean isFinished() {
        return isCancelled || result != null;
    }

    Evaluation.@Nullable Result findResult() {
        return result;
    }
}
