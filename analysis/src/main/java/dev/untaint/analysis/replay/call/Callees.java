package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallOrigin;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallLinks;
import dev.untaint.analysis.replay.state.Original;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.OutputDigests;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.ReplyShift;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Exchanges bindings and reports between the calls of a request. */
final class Callees {
    private enum LinkState {
        UNLINKED,
        BOUND,
        /** The callee keeps an earlier input for now; see {@link RebindWindow}. */
        POSTPONED
    }

    private final CallScope scope;

    Callees(CallScope scope) {
        this.scope = scope;
    }

    /** Returns the calls of a step, with the known callees that the original's records do not reach. */
    static List<OutgoingCall> listCalls(CallData data, @Nullable CallExecution execution, int stepIndex) {
        if (execution != null || stepIndex != data.original.getOpenStepIndex()) {
            return data.getSteps(execution).get(stepIndex).calls();
        }
        return data.links.callees.keySet().stream()
                .filter(id -> id >= 0 && data.original.findReply(id) == null)
                .sorted()
                .map(id -> new OutgoingCall(id, null, false))
                .toList();
    }

    /**
     * Binds the callees of the first {@code stepCount} steps of the chosen execution, and retracts all others. While no
     * execution is valid, it binds only callees that are linked already.
     */
    void bindCallees(CallData data, StepSchedule schedule, int stepCount, boolean permitted) {
        if (data.links.callees.isEmpty()
                && (data.invalid
                        || (data.chosen == null
                                && data.revision == null
                                && (data.outline == null || data.outline.calls().isEmpty())))) {
            return;
        }
        LongOpenHashSet invokedIds = new LongOpenHashSet(4);
        int freeSteps = data.invalid ? 0 : RebindWindow.getStepCount(data, stepCount);
        boolean hasPostponedCall = false;
        for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
            List<OutgoingCall> calls = listCalls(data, data.chosen, stepIndex);
            int earlierAwaitedCount = data.awaitedCount;
            for (int index = 0; index < calls.size(); index++) {
                OutgoingCall outgoing = calls.get(index);
                LinkState state = outgoing.rejected()
                        ? LinkState.UNLINKED
                        : bindCallee(
                                data,
                                outgoing,
                                StepSchedule.inherit(schedule.orders.get(stepIndex), data.position, stepIndex, index),
                                schedule.sleepFloors[stepIndex],
                                permitted,
                                freeSteps <= 0);
                if (state != LinkState.UNLINKED) {
                    invokedIds.add(outgoing.calleeId());
                }
                data.awaitedCount += state == LinkState.BOUND && data.links.isAwaited(outgoing) ? 1 : 0;
                hasPostponedCall |= state == LinkState.POSTPONED;
            }
            freeSteps -= data.awaitedCount > earlierAwaitedCount ? 1 : 0;
        }
        if (hasPostponedCall && !data.invalid) {
            RebindWindow.widenWindow(data);
        }
        for (OutgoingCall outgoing : listKnownCalls(data)) {
            if (invokedIds.add(outgoing.calleeId())) {
                bindCallee(data, outgoing, null, 0, permitted, false);
            }
        }
    }

    private static List<OutgoingCall> listKnownCalls(CallData data) {
        List<OutgoingCall> calls = new ArrayList<>();
        data.links.callees.keySet().forEach(id -> calls.add(new OutgoingCall(id, null, false)));
        calls.addAll(data.outline == null ? List.of() : data.outline.calls());
        CallExecution base = data.findBaseExecution();
        (base == null ? List.<ExecutedStep>of() : base.steps()).forEach(step -> calls.addAll(step.calls()));
        calls.removeIf(OutgoingCall::rejected);
        return calls;
    }

    /** {@code start} is null to retract the call. */
    private LinkState bindCallee(
            CallData data,
            OutgoingCall outgoing,
            @Nullable StepOrder start,
            long sleepFloorMillis,
            boolean permitted,
            boolean postponesInput) {
        long id = outgoing.calleeId();
        CallLinks.Callee link = data.links.callees.get(id);
        CallTarget target = data.findTarget(outgoing);
        if (link == null && target != null && !data.invalid) {
            link = new CallLinks.Callee(id, target.service(), target.key(), 0, null, null);
        }
        if (link == null) {
            return LinkState.UNLINKED;
        }
        byte[] input = start == null || outgoing.target() == null
                ? null
                : outgoing.target().input();
        StepOrder order = start == null ? StepOrder.MIN : start;
        RecordedOutput reply = data.original.findReply(id);
        // The digest follows from the reply, and is needed only in a message.
        boolean hasReply = reply != null && !Original.isInterruption(reply);
        long lastTimestamp = StepSchedule.getLastTimestamp(data);
        long flags =
                HashCommon.murmurHash3(lastTimestamp) + 4 * sleepFloorMillis + (permitted ? 1 : 0) + (hasReply ? 2 : 0);
        // A callee without a record may have registered before the outline was known. Only a revision leads to that.
        boolean owesOriginalInput =
                data.outline == null && scope.context.earlier.hasRevisionsAfter(data.origin.firstEpoch());
        long hash = CallScope.hashMessage(owesOriginalInput ? ~flags : flags, order, input);
        if (hash != link.bindHash()) {
            CallReport report = postponesInput ? StepWalk.findReport(data, outgoing) : null;
            if (report != null && !CallReport.isCurrent(report, outgoing)) {
                return LinkState.POSTPONED;
            }
            data.links.callees.put(
                    id, new CallLinks.Callee(id, link.service(), link.key(), hash, link.report(), link.shift()));
            CallTarget original = data.findOriginalTarget(id);
            CallOrigin origin = data.origin;
            scope.outbox.add(new EngineMessage.Bind(
                    getCalleeAddress(data, id, link.service(), link.key()),
                    new CallOrigin(
                            origin.request(),
                            target == null ? "" : target.handler(),
                            origin.keyedRun(),
                            getFirstEpoch(data)),
                    new CallBinding(
                            data.call.getAddress(),
                            start != null,
                            permitted,
                            target != null && target.queryHandler(),
                            input,
                            original == null ? null : original.input(),
                            hasReply ? ItemResult.digestOutput(Objects.requireNonNull(reply)) : 0,
                            reply != null
                                            && reply.outcome() == Outcome.OK
                                            && OutputDigests.mayHaveHashOrder(reply.body())
                                    ? reply.body()
                                    : null,
                            order,
                            sleepFloorMillis,
                            lastTimestamp)));
        }
        return LinkState.BOUND;
    }

    /** Returns an epoch that no step of an active call's callees has ever preceded. */
    private static int getFirstEpoch(CallData data) {
        return data.revision != null
                ? 0
                : Math.min(data.origin.firstEpoch(), data.getStart().epoch());
    }

    private static CallAddress getCalleeAddress(CallData data, long calleeId, String service, String key) {
        return new CallAddress(
                service, key, data.call.requestId, DerivedIds.createCalleePath(data.call.path, calleeId));
    }

    /** Reaches the callees that have only a revision, and so are in no index of their request. */
    void loadRevisedCallees(CallData data) {
        CallExecution base = data.findBaseExecution();
        for (ExecutedStep step : base == null ? List.<ExecutedStep>of() : base.steps()) {
            for (OutgoingCall outgoing : step.calls()) {
                CallTarget target = outgoing.target();
                if (target != null && !outgoing.rejected()) {
                    scope.outbox.add(new EngineMessage.Load(
                            getCalleeAddress(data, outgoing.calleeId(), target.service(), target.key()), 0));
                }
            }
        }
    }

    /** Requests a binding from the caller. */
    void findCaller(CallData data) {
        CallAddress callee = data.call.getAddress();
        ChildBinding known = data.revision == null ? null : data.revision.binding();
        if (known != null) {
            scope.outbox.add(new EngineMessage.Register(known.sender(), callee));
            return;
        }
        ShardInfo shard = scope.context.topology.findShard(guessCallerShard(data));
        if (shard != null && shard.group() != scope.context.job.group()) {
            scope.outbox.add(new EngineMessage.FindCaller(callee, shard.group()));
        } else if (!registerWithLocalCaller(callee)) {
            scope.outbox.add(new EngineMessage.FindCaller(callee, EngineMessage.FindCaller.ANY_GROUP));
        }
    }

    /** Returns the shard that ran the caller, or -1 if no record names it. */
    private static int guessCallerShard(CallData data) {
        ResumePoint point = data.original.records.isEmpty()
                ? null
                : data.original.records.getFirst().getStep().details().resumePoint();
        if (point != null && point.owner() instanceof CallOwner.Caller caller) {
            return caller.shardId();
        }
        boolean isCalledByClientRoot =
                data.call.path.indexOf('.') < 0 && data.origin.request().parentId() == Ids.NONE;
        return isCalledByClientRoot ? Ids.getShardId(data.call.requestId) : -1;
    }

    /** Returns false if this group has no record of the caller. */
    boolean registerWithLocalCaller(CallAddress callee) {
        String path = new CallId(callee.requestId(), callee.path()).getCaller().callPath();
        LongArrayList offsets = scope.fields
                .records
                .getIndex(callee.requestId())
                .offsetsByPath()
                .get(path);
        if (offsets != null) {
            scope.outbox.add(new EngineMessage.Register(
                    scope.fields.records.getRecord(offsets.getLong(0)).getCallAddress(), callee));
        }
        return offsets != null;
    }

    static boolean hasChangedCallee(CallData data) {
        for (CallLinks.Callee callee : data.links.callees.values()) {
            if (callee.report() != null && callee.report().changed()) {
                return true;
            }
        }
        return false;
    }

    /** Tells the caller how a settled call ends, if that has changed. */
    void reportToCaller(CallData data, CallBinding binding, StepSchedule schedule) {
        CallReport.State state = !binding.invoked()
                ? CallReport.State.NOT_INVOKED
                : data.stopped ? CallReport.State.STOPPED : CallReport.State.REPLIED;
        boolean replies = state == CallReport.State.REPLIED;
        RecordedOutput output = replies && data.chosen != null ? data.chosen.output() : null;
        StepOrder last = replies ? data.placed.getLast().site().order() : StepOrder.MIN;
        long sleepFloorMillis = replies ? schedule.sleepFloors[data.placed.size() - 1] : 0;
        long callCount = 0;
        for (CallLinks.Callee callee : data.links.callees.values()) {
            callCount += callee.report() != null && callee.report().state() == CallReport.State.REPLIED
                    ? 1L + callee.report().callCount()
                    : 0;
        }
        var report = new CallReport(
                state,
                CallReport.digestInput(binding.input()),
                binding.input() == null ? new long[0] : ReplyShift.parseNumbers(binding.input()),
                output,
                StepOrder.create(last.epoch(), last.timestamp()),
                sleepFloorMillis,
                (int) Math.min(callCount, Integer.MAX_VALUE),
                replies && (CallRevisions.hasChangedSteps(data) || hasChangedCallee(data)),
                MovedRequests.summarize(data),
                replies && LostCallees.isUnrecorded(data));
        long flags = HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(callCount) + sleepFloorMillis)
                        + report.targets().hashCode())
                + HashCommon.murmurHash3(report.inputDigest())
                + state.ordinal()
                + (report.changed() ? 4 : 0)
                + (report.isUnrecorded() ? 8 : 0)
                + (output == null ? 0 : 16L * output.outcome().ordinal());
        long hash = CallScope.hashMessage(flags, report.end(), output == null ? null : output.body());
        if (hash != data.links.reportHash) {
            data.links.reportHash = hash;
            scope.outbox.add(
                    new EngineMessage.Report(binding.caller(), DerivedIds.parseCalleeId(data.call.path), report));
        }
    }
}
