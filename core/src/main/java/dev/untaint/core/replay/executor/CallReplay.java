package dev.untaint.core.replay.executor;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RecordedOutput;
import dev.untaint.core.replay.model.CallExecution;
import dev.untaint.core.replay.model.ExecutedStep;
import dev.untaint.core.replay.model.OriginalOutline;
import dev.untaint.core.replay.model.StopReason;
import dev.untaint.core.replay.task.ItemResult;
import dev.untaint.core.replay.task.TaskItem;
import dev.untaint.core.step.HandlerInfo;
import dev.untaint.core.step.OpComparison;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call up to three times: on its record, on the predictions, and on those again if it has taken a path that
 * the record does not cover. A difference between runs that saw the same shows that the code is not deterministic.
 */
final class CallReplay implements ItemRun {
    private static final OriginalOutline NO_CALLS = new OriginalOutline(List.of(), new long[0]);

    private final ExecutorContext context;
    private final TaskItem.RunCall call;
    private final CarriedWrites carried;
    private final @Nullable HandlerInfo info;
    private final @Nullable String handlerError;
    private @Nullable OriginalRun original;
    private @Nullable CorrectedRun rerun;
    private @Nullable CorrectedRun repetition;

    CallReplay(ExecutorContext context, TaskItem.RunCall call, CarriedWrites carried) {
        this.context = context;
        this.call = call;
        this.carried = carried;
        info = context.code().findHandler(call.handler());
        handlerError = HandlerInfo.findError(
                info, call.service(), call.handler(), call.queryExpected() || (info != null && info.query()));
    }

    @Override
    public @Nullable CodeRun createNextRun() {
        if (info == null || handlerError != null) {
            return null;
        }
        TaskItem.Predictions predictions = call.rerun();
        if (original == null && call.original() != null) {
            original = new OriginalRun(context, call, info, call.original());
            return original;
        } else if (predictions == null || (original != null && original.stopReason != null)) {
            return null;
        } else if (rerun == null) {
            rerun = new CorrectedRun(context, call, info, original, predictions, carried);
            return rerun;
        } else if (repetition == null
                && rerun.stopReason == null
                && (original == null || !hasSamePath(original, rerun))) {
            repetition = new CorrectedRun(context, call, info, original, predictions, carried);
            return repetition;
        }
        return null;
    }

    @Override
    public ItemResult getResult() {
        if (handlerError != null) {
            return createRejection(handlerError);
        } else if (original != null && original.stopReason != null) {
            return new ItemResult.NotReplayable(original.stopReason);
        } else if (rerun != null && repetition != null && !isSameRun(rerun, repetition)) {
            return new ItemResult.NotReplayable(StopReason.NOT_REPRODUCIBLE);
        }
        return new ItemResult.CallRun(
                original == null ? NO_CALLS : original.createOutline(),
                original == null ? 0 : ItemResult.digestOutput(Objects.requireNonNull(original.output)),
                rerun == null ? null : rerun.finish());
    }

    /** A call for a missing handler fails without a record. In a child request, it would wait for a deployment. */
    private ItemResult createRejection(String error) {
        if (call.request().parentId() != Ids.NONE
                || (call.original() != null && call.original().outcome() != null)) {
            return new ItemResult.NotReplayable(StopReason.NOT_REPRODUCIBLE);
        }
        var output = new RecordedOutput(Outcome.INVALID_REQUEST, error.getBytes(StandardCharsets.UTF_8));
        return new ItemResult.CallRun(
                NO_CALLS,
                ItemResult.digestOutput(output),
                call.rerun() == null
                        ? null
                        : new CallExecution(call.rerun().input(), List.of(ExecutedStep.EMPTY), output, null));
    }

    private static boolean hasSamePath(HandlerRun left, HandlerRun right) {
        return left.output != null
                && right.output != null
                && left.output.outcome() == right.output.outcome()
                && OpComparison.matchAll(
                        left.steps,
                        right.steps,
                        (first, second) -> OpComparison.matchAll(first.ops(), second.ops(), CallReplay::hasSameSubject)
                                && OpComparison.matchAll(
                                        first.calls(),
                                        second.calls(),
                                        (one, other) -> one.calleeId() == other.calleeId()));
    }

    private static boolean hasSameSubject(Op left, Op right) {
        return left.getClass() == right.getClass()
                && (!(left instanceof Op.FieldOp op) || op.field().equals(((Op.FieldOp) right).field()));
    }

    private static boolean isSameRun(HandlerRun left, HandlerRun right) {
        return OpComparison.matchAll(left.steps, right.steps, ExecutedStep::isEquivalent)
                && (left.output == null
                        ? right.output == null
                        : right.output != null && OpComparison.isSameOutput(left.output, right.output));
    }
}
