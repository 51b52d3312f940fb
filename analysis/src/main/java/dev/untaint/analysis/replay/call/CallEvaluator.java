package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.field.KeyFields;
import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.HandlerVersion;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.OpComparison;
import dev.untaint.protocol.task.CodeUse;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings one call up to date with the rest of the corrected history. An evaluation depends only on the present state,
 * so it may be repeated at any time. When no call needs one, the state is that of a serial pass.
 */
final class CallEvaluator {
    private final CallScope scope;
    private final ReplayContext context;
    private final Callees callees;
    private final Children children;
    private final ChildRoots childRoots;
    private final Executions executions;
    private final EmitAnnouncer emits;

    CallEvaluator(CallScope scope, Callees callees, Children children, Executions executions) {
        this.scope = scope;
        this.callees = callees;
        this.children = children;
        this.executions = executions;
        context = scope.context;
        childRoots = new ChildRoots(scope);
        emits = new EmitAnnouncer(scope);
    }

    void evaluate(CallData data) {
        long id = data.call.requestId;
        if (!scope.stops.isEmpty()) {
            scope.stops.remove(data.call);
        }
        if (!scope.sleepers.isEmpty()) {
            scope.sleepers.remove(data.call);
        }
        data.settled = true;
        data.stopped = false;
        data.invalid = false;
        data.awaitedCount = 0;
        Cause cause = data.original.findCause();
        data.revokedCause =
                cause != null && scope.requests.emits.isRevoked(cause, data.original.records.getFirst().order)
                        ? new Difference(Difference.Kind.INPUT, 0, "", Value.ABSENT, Value.ABSENT, cause.requestId())
                        : null;
        if (data.isChildRoot()) {
            childRoots.updateRoot(data);
        }
        if (scope.requests.isRemoved(id)) {
            removeCall(data);
        } else if (data.call.path.isEmpty() && data.original.records.isEmpty() && !ChildRoots.isDue(data)) {
            checkRestored(data);
            retractRoot(data);
        } else {
            checkRestored(data);
            data.active |= data.speculative && !data.hasCaller();
            if (!data.active || (data.hasCaller() && data.links.binding == null)) {
                evaluatePassive(data);
            }
            if (data.active && (!data.hasCaller() || data.links.binding != null)) {
                evaluateActive(data);
            }
            if (LostCallees.mayHaveForgedInput(scope, data)) {
                StepOrder order = data.original.records.getFirst().order;
                scope.stops.put(data.call, new CallScope.Stop(order, StopReason.RECORD_INCOMPLETE, true));
            }
        }
        if (scope.requests.isRemoved(id)) {
            callees.loadRevisedCallees(data);
        }
        if (data.settled) {
            children.bindChildren(data);
            emits.announceChanges(data);
        }
    }

    /** Takes back what a child request that does not run has done as a new child, in this repair or an earlier one. */
    private void retractRoot(CallData data) {
        data.active |= !data.placed.isEmpty();
        data.truncateSteps(0, false);
        data.chosen = null;
        data.speculative = false;
        callees.bindCallees(data, StepSchedule.EMPTY, 0, true);
    }

    private void removeCall(CallData data) {
        data.truncateSteps(0, false);
        data.chosen = null;
        data.speculative = false;
        scope.unbound.remove(data.call);
        Removal removal = scope.requests.findRemoval(data.call.requestId);
        boolean isRunning =
                removal != null && removal.pass() > 0 && data.call.path.isEmpty() && !data.original.hasEnded();
        // Without that obstacle, the RequestTable takes the consequence out of R again.
        boolean hasRegainedCause = data.links.obstacle == StopReason.CAUSE_CHANGED && data.revokedCause == null;
        if (isRunning || hasRegainedCause || data.links.obstacle == StopReason.STILL_RUNNING) {
            setObstacle(data, isRunning ? StopReason.STILL_RUNNING : null);
        }
    }

    /** A request stays removed if another repair's selector matches it, or if it has not run to its end. */
    private void checkRestored(CallData data) {
        if (data.wasRemoved && scope.requests.mayBeLost(data.call.requestId)) {
            scope.outbox.add(new EngineMessage.Found(data.call.requestId));
        }
        if (data.wasRemoved && data.isRetained(context)) {
            scope.outbox.add(new EngineMessage.Join(data.call.requestId, new Removal(MemberBatch.RETAINED, null, 0)));
        } else if (data.wasRemoved && data.call.path.isEmpty() && !data.original.hasEnded()) {
            scope.outbox.add(new EngineMessage.Join(
                    data.call.requestId, new Removal(MemberBatch.ABORTED, StopReason.STILL_RUNNING, 0)));
        }
    }

    private void evaluatePassive(CallData data) {
        long id = data.call.requestId;
        data.placeBaseSteps(false);
        Difference difference = data.revokedCause != null ? data.revokedCause : findDifference(data);
        data.difference = difference;
        if (!context.replays) {
            if (difference != null) {
                scope.outbox.add(new EngineMessage.Join(
                        id,
                        context.job.trace().marks(data.origin.request())
                                ? Removal.MARKED
                                : new Removal(
                                        difference.sourceId() == Ids.NONE ? id : difference.sourceId(),
                                        StopReason.TAINTED,
                                        0)));
            }
            return;
        }
        StopReason obstacle = scope.requests.findObstacle(id);
        data.active |= !data.original.lacksHandler()
                && (difference != null
                        || obstacle != null
                        || scope.requests.hasUnreproducedCall(id)
                        || data.speculative
                        || LostCallees.mayHaveLostTaint(context, data)
                        || hasChangedSend(data));
        if (!data.active || !data.hasCaller() || data.links.binding != null) {
            return;
        }
        if (scope.unbound.add(data.call)) {
            callees.findCaller(data);
        }
        // If the caller has not responded when the pass ends, it has no record.
        if (difference != null) {
            scope.stops.put(
                    data.call,
                    new CallScope.Stop(
                            data.placed.get(difference.stepIndex()).site().order(),
                            obstacle == null ? StopReason.RECORD_INCOMPLETE : obstacle,
                            true));
        }
    }

    /** An earlier replay's step can outlast the records of what it has read. No repair changes a value back there. */
    private @Nullable Difference findDifference(CallData data) {
        for (int index = 0; index < data.placed.size(); index++) {
            PlacedStep step = data.placed.get(index);
            boolean hasExpired = step.step() != null
                    && Timestamps.getTimeMillis(step.site().order().timestamp())
                            < context.job.trace().coveredFromMillis();
            KeyFields.FieldDifference found = hasExpired ? null : data.fields.findDifference(step);
            if (found != null) {
                return found.toDifference(index);
            }
        }
        return null;
    }

    private static boolean hasChangedSend(CallData data) {
        if (!data.isChildRoot() || data.findChildBinding() == null) {
            return false;
        } else if (data.original.records.isEmpty()) {
            return data.findBaseExecution() == null || ChildRoots.hasChangedBinding(data, data.findChildBinding());
        }
        return !Arrays.equals(data.findChangedInput(), data.chosen == null ? null : data.chosen.input())
                || data.original.records.getFirst().order.isBefore(data.getStart())
                || (data.revision != null && !data.wasRemoved && data.links.sendBinding != null);
    }

    private void evaluateActive(CallData data) {
        CallBinding binding = data.links.binding;
        boolean lacksInput = data.lacksOriginalInput();
        StopReason own = lacksInput && data.findChangedInput() != null
                ? StopReason.RECORD_INCOMPLETE
                : data.original.findObstacle();
        // A provisional reason must stay, since it decides when the stop is final.
        own = data.revokedCause != null && (own == null || !own.isProvisional()) ? StopReason.CAUSE_CHANGED : own;
        Boolean permission = binding != null
                ? Boolean.valueOf(binding.permitted())
                : own != null ? Boolean.FALSE : executions.findResubmittable(data);
        boolean isUnreproduced = false;
        if (permission == null) {
            data.settled = false;
            return;
        } else if (own == null && binding == null && !permission) {
            own = StopReason.NOT_RESUBMITTABLE;
        } else if (own == null && data.executorObstacle != null) {
            own = data.executorObstacle.reason();
            isUnreproduced = own.concernsCode();
        }
        // A call without a record that is not reproduced may have lost it, which concerns the whole request.
        boolean stopsOnlyThisCall = isUnreproduced && !data.original.records.isEmpty();
        setObstacle(data, stopsOnlyThisCall ? null : own);
        StopReason known = scope.requests.findObstacle(data.call.requestId);
        StopReason obstacle = known == null ? own : known;
        boolean mayRun = permission && obstacle == null;
        if (mayRun && data.speculative && !data.executing && binding == null && data.links.callees.isEmpty()) {
            // The evaluation of the result makes up for this one.
            scope.repeatedReruns.countRerun(data, true);
            data.speculative = false;
            data.settled = false;
            executions.requestRun(data, true);
            return;
        }
        boolean needsRerun = false;
        Difference difference = null;
        StepSchedule schedule = StepSchedule.EMPTY;
        if (binding != null && !binding.invoked()) {
            data.truncateSteps(0, false);
            data.chosen = null;
            data.speculative = false;
        } else {
            data.hasObstacle = obstacle != null;
            StepWalk walk = chooseExecution(data, obstacle != null);
            needsRerun = adoptExecution(data, walk, obstacle);
            difference = walk.difference;
            schedule = data.invalid ? new StepSchedule(context, data, data.getSteps(data.chosen)) : walk.schedule;
        }
        if (schedule.cutWakeTimestamp != Long.MAX_VALUE) {
            scope.cutWakeups.put(data.call, schedule.cutWakeTimestamp);
        }
        if (isUnreproduced) {
            reportUnreproduced(
                    data,
                    Objects.requireNonNull(data.executorObstacle).version(),
                    !stopsOnlyThisCall || scope.stops.containsKey(data.call));
        }
        callees.bindCallees(data, schedule, Math.min(schedule.orders.size(), data.committedCount), permission);
        boolean awaits = data.awaitedCount > 0;
        data.speculative &= obstacle == null && !data.executing && !lacksInput;
        needsRerun |= data.speculative;
        if (mayRun
                && !lacksInput
                && !awaits
                && !data.executing
                && (needsRerun
                        ? scope.repeatedReruns.tryStartRerun(data, difference)
                        : data.original.needsOutline() && !data.verified)) {
            data.speculative = false;
            if (data.rerun != null && difference != null && difference.kind() == Difference.Kind.REPLY) {
                RebindWindow.narrowWindow(data);
            }
            executions.requestRun(data, needsRerun);
        }
        // Without a permission, an obstacle is on its way.
        data.settled = !awaits && !data.executing && !needsRerun && (mayRun || obstacle != null);
        if (data.settled && binding != null) {
            callees.reportToCaller(data, binding, schedule);
        }
    }

    /** Prefers the original to the base, and that to the rerun. If none is valid, it returns the last that it tried. */
    private StepWalk chooseExecution(CallData data, boolean hasObstacle) {
        StepWalk original = new StepWalk(context, data, null, 0);
        StepWalk walk = original;
        CallExecution base = data.findBaseExecution();
        data.difference = base == null || data.difference == null ? original.difference : data.difference;
        if (walk.result == StepWalk.Result.DIFFERENT
                && base != null
                && !original.awaitsReplyBeforeBranch(base)
                && (hasObstacle || isBaseCheckable(data, base))) {
            walk = new StepWalk(context, data, base, original.validCount);
            data.difference = walk.difference;
        }
        if (walk.result != StepWalk.Result.DIFFERENT) {
            return walk;
        } else if (hasObstacle) {
            if (base != null && walk.validCount == original.validCount) {
                walk.alternative = original;
            }
            return walk.validCount >= original.validCount ? walk : new StepWalk(context, data, null, 0);
        }
        return data.rerun == null ? walk : new StepWalk(context, data, data.rerun, original.validCount);
    }

    /**
     * The reports answer the calls of the chosen execution. Another version of the code may have made other calls in
     * the base after the same observations, and those cannot be checked.
     */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isBaseCheckable(CallData data, CallExecution base) {
        return data.rerun == null
                || (Arrays.equals(base.input(), data.rerun.input())
                        && OpComparison.matchAll(base.steps(), data.rerun.steps(), ExecutedStep::isEquivalent))
                || data.chosen == base;
    }

    /** Returns whether the handler must run. */
    private boolean adoptExecution(CallData data, StepWalk walk, @Nullable StopReason obstacle) {
        if (walk.result == StepWalk.Result.DIFFERENT && obstacle == null) {
            data.invalid = true;
            Predictor.predictPut(data, walk);
            return true;
        }
        data.chosen = walk.execution;
        data.sharedCount = walk.sharedCount;
        data.missCount = 0;
        StopReason reason = walk.result == StepWalk.Result.DIFFERENT ? obstacle : walk.stopReason;
        data.stopped =
                reason != null || walk.result == StepWalk.Result.BLOCKED || walk.result == StepWalk.Result.SLEEPING;
        if (reason != null) {
            StepOrder order = walk.schedule.orders.isEmpty() ? data.getStart() : walk.getNextOrder();
            scope.stops.put(data.call, new CallScope.Stop(order, reason, false));
        } else if (walk.result == StepWalk.Result.SLEEPING) {
            scope.sleepers.put(data.call, walk.getNextOrder().timestamp());
        }
        CodeUse code = data.findCodeUse(walk.execution);
        if (code != null && walk.stopReason == StopReason.NOT_REPRODUCIBLE) {
            reportUnreproduced(data, code.version(), true);
        }
        // A watch replaces the previous one directly, so that an equal one causes no fold and no further evaluation.
        PlacedStep watch = reason == null ? null : walk.createWatch();
        data.truncateSteps(walk.validCount + (watch == null ? 0 : 1), false);
        if (watch != null) {
            data.placeStep(walk.validCount, watch, false);
        }
        data.committedCount = walk.validCount;
        return walk.result == StepWalk.Result.SUSPENDED;
    }

    private void setObstacle(CallData data, @Nullable StopReason reason) {
        StopReason previous = data.links.obstacle;
        data.links.obstacle = reason;
        if (reason != null && reason != previous) {
            scope.outbox.add(new EngineMessage.Obstacle(data.call.requestId, reason, true));
        }
        if (previous != null && reason != previous) {
            scope.outbox.add(new EngineMessage.Obstacle(data.call.requestId, previous, false));
        }
    }

    private void reportUnreproduced(CallData data, String version, boolean stops) {
        scope.outbox.add(new EngineMessage.Unreproduced(
                data.call.requestId,
                new HandlerVersion(data.fields.name.service(), data.origin.handler(), version),
                stops));
    }
}
