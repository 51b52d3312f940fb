package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.analysis.replay.field.KeyFields;
import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.field.StepSite;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.Original;
import dev.untaint.analysis.replay.state.SiteView;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.OpComparison;
import dev.untaint.protocol.task.CodeUse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one execution of a call through the corrected history, and places each step that is still valid there: its
 * input, replies, time and observations are the present ones. Later steps stay as they were placed before.
 */
final class StepWalk {
    enum Result {
        COMPLETE,
        /** The handler has yet to get the replies to its last calls. */
        SUSPENDED,
        /** A callee has stopped. */
        BLOCKED,
        /** The next step is valid, but stops the call. */
        STOPPED,
        /** The next step, of a new child request, follows a sleep that lasts beyond the cut. */
        SLEEPING,
        /** The next step is not valid. */
        DIFFERENT
    }

    /** Null for the original. */
    final @Nullable CallExecution execution;

    final StepSchedule schedule;
    final Result result;

    int validCount;
    int sharedCount;

    @Nullable StopReason stopReason;

    @Nullable Difference difference;
    /** The walk of another execution that differs at the same step. The call stops only while both are invalid. */
    @Nullable StepWalk alternative;

    private final ReplayContext context;
    private final CallData data;
    private final List<ExecutedStep> steps;

    /** A step so far has a reply that its callee has not given to its present input. */
    private boolean hasOutdatedReply;

    /**
     * The first {@code originalCount} steps of the original are placed, and stay so where the execution equals
     * them.
     */
    StepWalk(ReplayContext context, CallData data, @Nullable CallExecution execution, int originalCount) {
        this.context = context;
        this.data = data;
        this.execution = execution;
        steps = data.getSteps(execution);
        schedule = new StepSchedule(context, data, steps);
        result = placeSteps(originalCount);
    }

    /** Returns null if the callee has not reported since it is invoked, or if the caller did not wait for it. */
    static @Nullable CallReport findReport(CallData data, OutgoingCall outgoing) {
        CallReport report = outgoing.rejected() ? null : data.links.findReport(outgoing.calleeId());
        return report == null
                        || report.state() == CallReport.State.NOT_INVOKED
                        || Original.isInterruption(data.original.findReply(outgoing.calleeId()))
                ? null
                : report;
    }

    private Result placeSteps(int originalCount) {
        if (data.revokedCause != null) {
            difference = data.revokedCause;
            return Result.DIFFERENT;
        }
        if (steps.isEmpty() || !Arrays.equals(data.findChangedInput(), execution == null ? null : execution.input())) {
            return differ(
                    Difference.Kind.INPUT,
                    data.hasCaller()
                            ? data.call.requestId
                            : data.origin.request().parentId());
        }
        for (; validCount < steps.size(); validCount++) {
            Result end = checkInputs();
            if (end != null) {
                return end;
            }
            PlacedStep step = data.createPlacement(execution, validCount, getNextOrder());
            end = checkStep(step);
            if (end != null) {
                return end;
            }
            // On an uncertain value both steps are valid, even if they have observed different values.
            boolean isShared = execution == null
                    || (sharedCount == validCount
                            && validCount < originalCount
                            && steps.get(validCount).shift() == null
                            && OpComparison.areSameActions(
                                    steps.get(validCount).ops(),
                                    data.original.steps.get(validCount).ops())
                            && !data.fields.hasUncertainValue(step));
            data.placeStep(
                    validCount,
                    isShared && execution != null ? data.createPlacement(null, validCount, getNextOrder()) : step,
                    false);
            data.fields.confirmStep(step, hasOutdatedReply);
            sharedCount += isShared ? 1 : 0;
        }
        if (execution == null || execution.output() != null) {
            return Result.COMPLETE;
        }
        return hasStoppedCallee(validCount - 1) ? Result.BLOCKED : Result.SUSPENDED;
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable Result checkInputs() {
        ExecutedStep step = steps.get(validCount);
        if (validCount > 0 && hasStoppedCallee(validCount - 1)) {
            return Result.BLOCKED;
        }
        boolean isRerun = execution != null && execution == data.rerun;
        List<OutgoingCall> calls =
                validCount == 0 ? List.of() : steps.get(validCount - 1).calls();
        for (int index = 0; index < calls.size(); index++) {
            CallReport report = findReport(data, calls.get(index));
            if (data.hasObstacle && LostCallees.mayHaveForgedReply(context, data, calls.get(index), report)) {
                return differ(Difference.Kind.REPLY, data.call.requestId);
            }
            boolean isOutdated = !calls.get(index).rejected() && !CallReport.isCurrent(report, calls.get(index));
            hasOutdatedReply |= isOutdated;
            // A rerun may have guessed the reply to a new input. The call then awaits a report, and checks that.
            RecordedOutput reply = report == null || (isOutdated && isRerun)
                    ? null
                    : report.output() != null
                            ? report.output()
                            : data.original.findReply(calls.get(index).calleeId());
            if (reply != null
                    && !OpComparison.isSameOutput(reply, step.replies().get(index))) {
                return differ(Difference.Kind.REPLY, data.call.requestId);
            }
        }
        if (step.shift() != null
                && step.shift().sleepMillis() > 0
                && StepSchedule.getLastTimestamp(data) == StepSchedule.NO_LAST_TIMESTAMP
                && getNextOrder().timestamp() >= context.cutTimestamp) {
            return Result.SLEEPING;
        }
        CodeUse code = data.findCodeUse(execution);
        return validCount < schedule.wrongTimeIndex
                        && (code == null
                                || code.isValidAt(validCount, getNextOrder().timestamp()))
                ? null
                : differ(Difference.Kind.TIME, Ids.NONE);
    }

    /**
     * Returns whether {@code other} makes other calls than the valid steps, which have an unchecked reply. Only that
     * reply tells which execution is valid. Choosing {@code other} before it would retract the callee whose report has
     * ended this walk, so the call would alternate between the two.
     */
    boolean awaitsReplyBeforeBranch(CallExecution other) {
        boolean hasUncheckedReply = false;
        for (int index = 0; index < Math.min(validCount, other.steps().size()); index++) {
            List<OutgoingCall> calls = steps.get(index).calls();
            if (hasUncheckedReply
                    && !OpComparison.matchAll(
                            calls,
                            other.steps().get(index).calls(),
                            (left, right) -> left.calleeId() == right.calleeId())) {
                return true;
            }
            hasUncheckedReply |= calls.stream().anyMatch(call -> !call.rejected() && findReport(data, call) == null);
        }
        return false;
    }

    /** Returns that of the first step that is not placed. */
    StepOrder getNextOrder() {
        return schedule.orders.get(validCount);
    }

    private boolean hasStoppedCallee(int stepIndex) {
        for (OutgoingCall outgoing : Callees.listCalls(data, execution, stepIndex)) {
            CallReport report = findReport(data, outgoing);
            if (report != null && report.state() == CallReport.State.STOPPED) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Result checkStep(PlacedStep step) {
        data.clearStaleSteps(validCount, step, false);
        StopReason reason = changesPinnedField(step)
                ? StopReason.PINNED_FIELD
                : execution != null && validCount == steps.size() - 1 ? execution.stopReason() : null;
        KeyFields.FieldDifference found =
                reason == null ? data.fields.findDifference(step) : data.fields.findDifferenceWithoutCounters(step);
        // A step that stops is not placed, so only a rerun can check it. With an obstacle, it stops in any case.
        if (found == null && reason != null && !data.hasObstacle) {
            found = data.fields.findUnevaluatedField(step);
        }
        if (found != null) {
            difference = found.toDifference(validCount);
            return Result.DIFFERENT;
        }
        stopReason = reason;
        return stopReason == null ? null : Result.STOPPED;
    }

    /** A step may make some of its original's writes to a pinned field, at their order. */
    private boolean changesPinnedField(PlacedStep step) {
        if (step.step() == null || context.job.pins().isEmpty()) {
            return false;
        }
        for (Map.Entry<String, StepAccesses.FieldAccess> entry :
                step.accesses().fields().entrySet()) {
            String field = entry.getKey();
            if (context.isPinned(data.fields.name.service(), field)
                    && !isSubsequence(
                            Access.listWrites(entry.getValue().access(), field),
                            Access.listWrites(step.site().getRecordedAccesses().findAccess(field), field))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSubsequence(List<Op> writes, List<Op> allowed) {
        int count = 0;
        for (Op op : allowed) {
            count += count < writes.size() && OpComparison.isSameAction(writes.get(count), op) ? 1 : 0;
        }
        return count == writes.size();
    }

    private Result differ(Difference.Kind kind, long sourceId) {
        difference = new Difference(kind, validCount, "", Value.ABSENT, Value.ABSENT, sourceId);
        return Result.DIFFERENT;
    }

    /** Returns a step that only reads what the stop at the next step depends on, or null if that is no field. */
    @Nullable PlacedStep createWatch() {
        List<Op> reads = Stream.concat(
                        streamWatchedReads(), alternative == null ? Stream.empty() : alternative.streamWatchedReads())
                .distinct()
                .toList();
        if (reads.isEmpty()) {
            return null;
        }
        StepSite site = data.getSite(validCount, getNextOrder());
        return PlacedStep.create(
                site, Observations.createStep(List.of(), reads, new SiteView(data.fields, site, true), 0, List.of()));
    }

    /** Returns the reads whose results determine that this execution does not commit its next step. */
    private Stream<Op> streamWatchedReads() {
        if (result == Result.BLOCKED || (difference != null && difference.kind() != Difference.Kind.FIELD)) {
            return Stream.empty();
        }
        List<Op> ops = steps.get(validCount).ops();
        if (Observations.findWrittenBeforeScan(ops) != null) {
            return Stream.of(new Op.GetAll());
        } else if (difference != null) {
            return Stream.of(new Op.Get(difference.field(), 0));
        }
        return ops.stream()
                .filter(op -> op instanceof Op.FieldOp && !(op instanceof Op.Put))
                .map(op -> new Op.Get(((Op.FieldOp) op).field(), 0));
    }
}
