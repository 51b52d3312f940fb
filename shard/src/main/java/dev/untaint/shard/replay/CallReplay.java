package dev.untaint.shard.replay;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OriginalOutline;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.DeploymentHistory.ServiceState;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.OpComparison;
import dev.untaint.protocol.task.CodeUse;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call up to three times: on its record, on the predictions, and on those again if it has taken a path that
 * the record does not cover. A difference between runs that saw the same shows that the code is not deterministic.
 * It tries the handler of the {@link HandlerLookup} first, and then all others, until one reproduces the record.
 */
final class CallReplay implements ItemRun {
    private static final OriginalOutline NO_CALLS = new OriginalOutline(List.of(), new long[0]);

    private final ExecutorContext context;
    private final TaskItem.RunCall call;
    private final CarriedWrites carried;
    private final HandlerLookup lookup;

    /** The versions that have yet to run on the record, the next one first. */
    private final List<HandlerCode> versions;

    private final @Nullable String handlerError;

    /** Present if the original was refused because its service was retired. It then is with any input. */
    private final @Nullable RecordedOutput refusal;

    /** Why the first version has not reproduced the original. */
    private @Nullable StopReason firstStopReason;

    private @Nullable OriginalRun original;
    private @Nullable CorrectedRun rerun;
    private @Nullable CorrectedRun repetition;

    CallReplay(ExecutorContext context, TaskItem.RunCall call, CarriedWrites carried) {
        this.context = context;
        this.call = call;
        this.carried = carried;
        lookup = HandlerLookup.findHandler(context, call);
        versions = context.listVersions(call.handler());
        versions.sort(Comparator.comparing(version -> !version.equals(lookup.code())));
        if (call.original() == null && (lookup.code() == null || mayHaveBeenRetired())) {
            versions.clear(); // The handler had been removed by then, or may have been.
        }
        refusal = findRecordedRefusal(call);
        HandlerInfo info = versions.isEmpty() ? null : versions.getFirst().findHandler(call.handler());
        handlerError = HandlerInfo.findError(
                info, call.service(), call.handler(), call.queryExpected() || (info != null && info.query()));
    }

    /** It is false for the root call of a child request, since its sender has checked the service. */
    private boolean mayHaveBeenRetired() {
        long timestamp = Objects.requireNonNull(call.rerun()).startTimestamp();
        return !call.path().isEmpty()
                && context.deployments().getServiceState(call.service(), timestamp) == ServiceState.UNKNOWN;
    }

    private static @Nullable RecordedOutput findRecordedRefusal(TaskItem.RunCall call) {
        TaskItem.RecordedCall recorded = call.original();
        if (recorded == null || recorded.outcome() != null || recorded.replyDigest() == 0) {
            return null;
        }
        var reply = new RecordedOutput(
                Outcome.INVALID_REQUEST,
                DeploymentHistory.describeRetirement(call.service()).getBytes(StandardCharsets.UTF_8));
        return recorded.matchesReply(reply) ? reply : null;
    }

    @Override
    public @Nullable CodeRun createNextRun() {
        if (refusal != null
                || handlerError != null
                || (original != null && (original.outOfMemory || !original.unknownReads.isEmpty()))) {
            return null;
        } else if (call.original() != null && (original == null || original.stopReason != null)) {
            firstStopReason = firstStopReason == null && original != null ? original.stopReason : firstStopReason;
            if (versions.isEmpty()) {
                return null;
            }
            original = new OriginalRun(context, call, versions.removeFirst(), call.original(), lookup.version());
            return original;
        }
        TaskItem.Predictions predictions = call.rerun();
        HandlerCode version = original == null ? versions.getFirst() : original.version;
        if (predictions == null) {
            return null;
        } else if (rerun == null) {
            rerun = new CorrectedRun(context, call, version, original, predictions, carried);
            return rerun;
        } else if (repetition == null
                && rerun.stopReason == null
                && rerun.findUnknownRead() == null
                && (original == null || !hasSamePath(original, rerun))) {
            repetition = new CorrectedRun(context, call, version, original, predictions, carried);
            return repetition;
        }
        return null;
    }

    @Override
    public ItemResult getResult() {
        TaskItem.FurtherRead unknownRead = rerun == null ? null : rerun.findUnknownRead();
        if (unknownRead != null) {
            return new ItemResult.PredictionNeeded(unknownRead);
        } else if (repetition != null && repetition.stopReason == StopReason.LIMIT_EXCEEDED) {
            // It has not shown the code to be nondeterministic, and its stop may depend on a wrong prediction.
            rerun = repetition;
        }
        ItemResult result = createResult();
        if (!(result instanceof ItemResult.ValuesNeeded)
                && (isOutOfMemory(original) || isOutOfMemory(rerun) || isOutOfMemory(repetition))) {
            return new ItemResult.OutOfMemory(result instanceof ItemResult.CallRun run ? run : null);
        }
        return result;
    }

    /** Returns whether a process with other handlers or versions might run the call, while this one has not. */
    boolean lacksCode() {
        return (handlerError != null && refusal == null)
                || (original != null && original.unknownReads.isEmpty() && isUnreproduced(original))
                || isUnreproduced(rerun)
                || (rerun != null && repetition != null && !isSameRun(rerun, repetition));
    }

    boolean hasRunOtherCode() {
        return rerun != null && !(lookup.isExact() && rerun.version.equals(lookup.code()));
    }

    private @Nullable CodeUse describeCodeUse() {
        List<CodeUse.StepPeriod> periods = new ArrayList<>(rerun == null ? List.of() : rerun.periods);
        if (call.original() == null) {
            long timestamp = Objects.requireNonNull(call.rerun()).startTimestamp();
            periods.add(new CodeUse.StepPeriod(0, context.deployments().getPeriod(timestamp)));
        }
        return periods.isEmpty() && !hasRunOtherCode() && !lacksCode()
                ? null
                : new CodeUse(lookup.version(), hasRunOtherCode(), periods);
    }

    private static boolean isUnreproduced(@Nullable HandlerRun run) {
        return run != null && run.stopReason != null && run.stopReason.concernsCode();
    }

    private static boolean isOutOfMemory(@Nullable HandlerRun run) {
        return run != null && run.outOfMemory;
    }

    private ItemResult createResult() {
        if (refusal != null) {
            return createEmptyRun(refusal);
        } else if (handlerError != null) {
            return createRejection(handlerError);
        } else if (original != null && !original.unknownReads.isEmpty()) {
            return new ItemResult.ValuesNeeded(List.copyOf(original.unknownReads));
        } else if (original != null && original.stopReason != null) {
            return new ItemResult.NotReplayable(
                    Objects.requireNonNullElse(firstStopReason, original.stopReason), lookup.version());
        } else if (rerun != null && repetition != null && !isSameRun(rerun, repetition)) {
            return new ItemResult.NotReplayable(StopReason.NOT_REPRODUCIBLE, lookup.version());
        }
        return new ItemResult.CallRun(
                original == null ? NO_CALLS : original.createOutline(),
                rerun == null ? null : rerun.finish(),
                describeCodeUse());
    }

    /**
     * A call for a missing handler stops in its first step. It only repeats a client's original that has failed that
     * way, without a record. In a child request, the original would have waited for a deployment.
     */
    private ItemResult createRejection(String error) {
        var output = new RecordedOutput(Outcome.INVALID_REQUEST, error.getBytes(StandardCharsets.UTF_8));
        TaskItem.RecordedCall recorded = call.original();
        TaskItem.Predictions predictions = call.rerun();
        if (recorded != null
                && (call.request().parentId() != Ids.NONE
                        || recorded.outcome() != null
                        || !recorded.matchesReply(output))) {
            return new ItemResult.NotReplayable(StopReason.NOT_REPRODUCIBLE, lookup.version());
        }
        return createEmptyRun(recorded != null && (predictions == null || predictions.input() == null) ? output : null);
    }

    /** Returns a run without ops, which stops unless it has an {@code output}. */
    private ItemResult createEmptyRun(@Nullable RecordedOutput output) {
        TaskItem.Predictions predictions = call.rerun();
        StopReason reason = output == null ? StopReason.NOT_REPRODUCIBLE : null;
        return new ItemResult.CallRun(
                NO_CALLS,
                predictions == null
                        ? null
                        : new CallExecution(predictions.input(), List.of(ExecutedStep.EMPTY), output, reason),
                describeCodeUse());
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
