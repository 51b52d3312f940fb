package dev.untaint.shard.call;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepException;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.RejectedMessages;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends a step's calls, each of which runs at most once, and resumes the caller when all have ended. */
public final class OutgoingCalls {
    private static final long MAX_JOIN_BYTES = 64 << 20;
    /** The replies of one step up to this size are counted only once the handler has them. */
    private static final long UNRESERVED_JOIN_BYTES = 2 << 10;

    /** The calls of one step. */
    private final class Join {
        final Call caller;
        final List<CallTarget> targets;
        final CallOutput[] outputs;
        final long pausedMillisBefore;
        /** The callees that expect a {@link CallMessage.CallerConfirm}, or null if there are none. */
        @Nullable Set<Callee> waitingCallees;
        /** The records of the steps that led to these calls are durable. */
        boolean callerConfirmed;

        long outputBytes;
        int pendingCount;
        /** Early replies. They count for the caller only once it resumes, since no sibling depends on them. */
        int unconfirmedCount;
        /** Why a resumable callee has ended without all its steps. */
        @Nullable String stopReason;

        Join(Call caller, List<CallTarget> targets) {
            this.caller = caller;
            this.targets = targets;
            outputs = new CallOutput[targets.size()];
            pausedMillisBefore = caller.pausedMillis;
            pendingCount = targets.size();
        }

        CallMessage.Invoke createInvoke(long callId, CallTarget target, String path, int callBudget) {
            return new CallMessage.Invoke(
                    callId,
                    caller.request,
                    caller.epoch,
                    path,
                    target.key(),
                    target.handler(),
                    target.queryHandler(),
                    callerConfirmed,
                    target.input(),
                    callBudget,
                    caller.query ? Timestamps.NONE : session.clock.getTimestamp(),
                    caller.replayable,
                    caller.getAncestry(context.info.service()),
                    caller.isBulk);
        }
    }

    /** One call. It stays pending until it has both a reply and a confirmation. */
    private final class Callee extends PendingReplies.Entry {
        final Join join;
        final int index;
        final CallTarget target;
        final String path;
        final int callBudget;
        /** Differs from {@code nodeId} after a redirect. */
        int ownerNodeId;

        boolean replied;
        boolean confirmed;

        Callee(int nodeId, Join join, int index, CallTarget target, String path, int callBudget) {
            super(nodeId, !target.queryHandler(), join.caller.query);
            this.target = target;
            this.path = path;
            this.callBudget = callBudget;
            this.join = join;
            this.index = index;

            ownerNodeId = nodeId;
        }

        @Override
        protected CallMessage createMessage(long attemptCallId) {
            return join.createInvoke(attemptCallId, target, path, callBudget);
        }

        @Override
        protected boolean hasReply() {
            return replied || confirmed;
        }

        @Override
        protected void fail(String reason) {
            if (replied) {
                // The caller has used values whose read records may be lost, so it must never write or succeed.
                parts.runner.abort(join.caller, Outcome.UNAVAILABLE, reason);
            } else {
                join.caller.outputSourceCount -= command && !mayHaveOutputs() ? 1 : 0;

                complete(join, index, CallOutput.createFailure(Outcome.ofInterruption(mayHaveOutputs()), reason));
            }
        }
    }

    /** One call of a resumable request. */
    private final class ResumableCallee extends OutgoingAttempts.Entry {
        final Join join;
        final int index;
        final String path;
        final int callBudget;

        ResumableCallee(Join join, int index, CallTarget target, String path, int callBudget) {
            super(join.caller, target);
            this.join = join;
            this.index = index;
            this.path = path;
            this.callBudget = callBudget;
        }

        @Override
        CallMessage.Invoke createInvoke(long callId) {
            return join.createInvoke(callId, target, path, callBudget);
        }

        @Override
        void onReply(CallMessage.Reply reply, long heldMillis) {
            caller.pausedMillis =
                    Math.max(caller.pausedMillis, join.pausedMillisBefore + heldMillis + reply.pausedMillis());
            if (reply.outcome() == Outcome.OUTCOME_UNKNOWN) {
                join.stopReason = new CallOutput(reply.outcome(), reply.body()).getMessage();
            }
            acceptReply(join, index, !target.queryHandler(), reply);
        }

        @Override
        void onTimeout(String reason) {
            if (target.queryHandler()) {
                Objects.requireNonNull(caller.attempt).hasUnrecordedOutage = true;

                complete(join, index, CallOutput.createFailure(Outcome.UNAVAILABLE, reason));
            } else {
                parts.runner.abort(caller, Outcome.UNAVAILABLE, reason);
            }
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final ConfirmationBatch confirmations;

    OutgoingCalls(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        confirmations = new ConfirmationBatch(session, callIds -> new CallMessage.CallerConfirm(callIds, true));
    }

    /** Throws {@link StepException} if the target of a call or a request is invalid. Thread-safe. */
    public static ShardInfo findOwner(ShardContext context, String service, String key, String handler, byte[] input) {
        ShardInfo owner = findOwnerEvenIfRetired(context, service, key, handler, input);
        if (context.topology.isRetired(service)) {
            throw DeploymentHistory.createRefusal(service);
        }
        return owner;
    }

    /** Like {@link #findOwner}, for a step that may have run before its target's service was retired. */
    public static ShardInfo findOwnerEvenIfRetired(
            ShardContext context, String service, String key, String handler, byte[] input) {
        Limits limits = context.options.limits();
        limits.checkName("key", key);
        limits.checkName("handler name", handler);
        limits.checkInput("input", input);
        ShardInfo owner = context.topology.findOwner(service, key);
        if (owner == null) {
            limits.checkName("service name", service);
            throw new StepException(Outcome.INVALID_REQUEST, "unknown service " + service);
        }
        return owner;
    }

    void dispatch(Call caller, List<CallTarget> targets) {
        parts.callerChecks.addCaller(caller);
        Join join = new Join(caller, targets);
        join.callerConfirmed = parts.confirmations.isConfirmed(caller);
        session.stream.requestDurable(caller.readPosition);
        caller.callCount += targets.size();
        if (targets.isEmpty()) {
            resumeCaller(join);
        }
        for (int index = 0; index < targets.size(); index++) {
            int calleeIndex = caller.nextCalleeIndex++;
            try {
                invoke(
                        join,
                        index,
                        targets.get(index),
                        caller.isRoot() ? Integer.toString(calleeIndex) : caller.path + "." + calleeIndex);
            } catch (StepException error) {
                complete(join, index, error.toOutput());
            }
        }
    }

    private void invoke(Join join, int index, CallTarget target, String path) {
        Call caller = join.caller;
        Limits limits = context.options.limits();
        int callBudget = caller.callBudget - caller.callCount;
        limits.checkCall(caller.path, caller.queryHandler, target, (long) limits.maxCallsPerRequest() - callBudget);
        // The callee of a repeated call may have run before the retirement, so a refusal would deny its writes.
        boolean isRepeated =
                caller.attempt != null && caller.attempt.resumedRecordCount == caller.transcript.recordCount;
        ShardInfo owner = isRepeated || !DeploymentHistory.isRefusableCall(context.info.service(), target.service())
                ? findOwnerEvenIfRetired(context, target.service(), target.key(), target.handler(), target.input())
                : findOwner(context, target.service(), target.key(), target.handler(), target.input());
        caller.outputSourceCount += target.queryHandler() ? 0 : 1;
        if (caller.attempt != null) {
            parts.outgoingAttempts.start(new ResumableCallee(join, index, target, path, callBudget));
            return;
        }
        Callee callee = new Callee(owner.id(), join, index, target, path, callBudget);
        parts.pendingReplies.start(callee);
        if (!join.callerConfirmed && !target.queryHandler()) {
            confirmWhenDurable(callee);
        }
    }

    private void confirmWhenDurable(Callee callee) {
        Join join = callee.join;
        if (join.callerConfirmed) {
            confirmations.add(callee.ownerNodeId, callee.callId);
        } else if (join.waitingCallees == null) {
            Set<Callee> callees = new LinkedHashSet<>();
            callees.add(callee);
            join.waitingCallees = callees;
            parts.confirmations.runWhenConfirmed(join.caller, () -> {
                join.callerConfirmed = true;
                for (Callee waiting : callees) {
                    if (!waiting.replied) {
                        confirmations.add(waiting.ownerNodeId, waiting.callId);
                    }
                }
            });
        } else {
            join.waitingCallees.add(callee);
        }
    }

    public void onConfirmRequest(int senderNodeId, long callId) {
        if (parts.pendingReplies.find(callId) instanceof Callee callee
                && !callee.replied
                && (callee.join.callerConfirmed || !callee.join.caller.hasEnded())) {
            callee.ownerNodeId = senderNodeId;
            confirmWhenDurable(callee);
        } else {
            session.send(senderNodeId, new CallMessage.CallerConfirm(new long[] {callId}, false));
        }
    }

    public void onReply(int senderNodeId, CallMessage.Reply reply) {
        if (!(parts.pendingReplies.find(reply.callId()) instanceof Callee callee)) {
            parts.outgoingAttempts.onReply(senderNodeId, reply);
            return;
        }
        if (callee.replied) {
            return;
        }
        callee.replied = true;
        if (reply.confirmed() || callee.confirmed) {
            parts.pendingReplies.remove(reply.callId());
        } else {
            callee.join.unconfirmedCount++;
        }
        Call caller = callee.join.caller;
        caller.pausedMillis = Math.max(
                caller.pausedMillis, callee.join.pausedMillisBefore + callee.heldMillis + reply.pausedMillis());
        acceptReply(callee.join, callee.index, callee.command, reply);
    }

    private void acceptReply(Join join, int index, boolean command, CallMessage.Reply reply) {
        Call caller = join.caller;
        session.clock.observeTimestamp(reply.timestamp());
        caller.requiredEpoch = Math.max(caller.requiredEpoch, reply.epoch());
        caller.callCount += reply.callCount();
        caller.outputSourceCount -= command && !reply.mayHaveOutputs() ? 1 : 0;
        caller.mayHaveOrphans |= reply.mayHaveOrphans();
        if (reply.outcome() == Outcome.OK) {}
        caller.underRepair |= reply.underRepair();
        caller.saturated |= reply.saturated();
        caller.pausedMillis = Math.max(caller.pausedMillis, join.pausedMillisBefore + reply.pausedMillis());
        if (RejectedMessages.isSubstitute(reply)) {
            complete(join, index, new CallOutput(Outcome.ofInterruption(reply.mayHaveOutputs()), reply.body()));
        } else if (reply.outcome() != Outcome.REQUEST_UNDONE) {
            complete(join, index, new CallOutput(reply.outcome(), reply.body()));
        } else if (caller.query) {
            parts.runner.restartQuery(caller, reply.epoch());
        } else {
            parts.runner.abortUndone(caller, reply.epoch());
        }
    }

    public void onConfirm(CallMessage.Confirm confirm) {
        for (long callId : confirm.callIds()) {
            if (!(parts.pendingReplies.find(callId) instanceof Callee callee)) {
                continue;
            }
            if (!confirm.durable()) {
                parts.pendingReplies.remove(callId);
                callee.fail(context.topology.getShard(callee.nodeId).getName() + " could not make its reads durable");
            } else if (callee.replied) {
                parts.pendingReplies.remove(callId);
                if (callee.join.pendingCount > 0) {
                    callee.join.unconfirmedCount--;
                } else {
                    parts.confirmations.onCalleeConfirmed(callee.join.caller);
                }
            } else {
                callee.confirmed = true;
            }
        }
    }

    /**
     * The record is durable before any write that depends on the failure. A call that has not started counts too, since
     * a forged value may have caused the outage through another call.
     */
    private void recordLostReply(Call caller, CallTarget target) {
        if (context.options.trackingEnabled() && !caller.query && !caller.hasEnded()) {
            caller.readPosition = session.stream.append(new StreamRecord.ReplyLost(
                    parts.repair.getEpoch() + 1, caller.request, target.service(), target.key(), target.handler()));
        }
    }

    private void complete(Join join, int index, CallOutput output) {
        if (output.outcome().isInterruption()) {
            join.caller.mayHaveOrphans = true;
            recordLostReply(join.caller, join.targets.get(index));
        }
        join.outputBytes += output.body().length;
        if (join.outputBytes <= MAX_JOIN_BYTES) {
            join.outputs[index] = join.outputBytes > UNRESERVED_JOIN_BYTES ? reserveReply(join.caller, output) : output;
        } else if (join.pendingCount == 1) {
            // All fail, so that the result does not depend on the order of the replies.
            Arrays.fill(
                    join.outputs,
                    CallOutput.createFailure(
                            Outcome.INVALID_REQUEST,
                            "the outputs of parallel calls exceed the limit max_join_bytes: " + join.outputBytes + " > "
                                    + MAX_JOIN_BYTES));
        }
        if (--join.pendingCount == 0) {
            resumeCaller(join);
        }
    }

    /**
     * Returns what {@code caller} keeps of {@code output} while it waits for other replies, its key or the log. Without
     * the memory, a resumable call is deferred if another attempt can continue it, and any other gets a failure.
     */
    private CallOutput reserveReply(Call caller, CallOutput output) {
        Execution execution = caller.execution;
        if (execution == null || output.outcome() != Outcome.OK || execution.reserveReply(output.body().length)) {
            return output;
        }
        String reason = "other calls hold the memory that a reply of " + output.body().length + " bytes needs";
        if (caller.attempt == null) {
            return CallOutput.createFailure(Outcome.ofInterruption(caller.mayHaveOutputs()), reason);
        } else if (caller.canBeDeferred()) {
            parts.runner.abort(caller, Outcome.UNAVAILABLE, reason);
        }
        return output;
    }

    private void resumeCaller(Join join) {
        Call caller = join.caller;
        if (caller.callCount > caller.callBudget
                && Arrays.stream(join.outputs).allMatch(output -> output.outcome() == Outcome.OK)) {
            // Parallel branches each had the whole budget, so only their sum shows the excess.
            Arrays.fill(
                    join.outputs,
                    CallOutput.createFailure(
                            Outcome.INVALID_REQUEST,
                            "call count exceeds the limit max_calls_per_request: "
                                    + context.options.limits().maxCallsPerRequest()));
        }
        caller.confirmationWait = null;
        caller.unconfirmedCalleeCount += join.unconfirmedCount;
        caller.callOutputs = Arrays.asList(join.outputs);
        if (join.stopReason == null) {
            parts.admission.requestStep(caller);
        } else {
            // A handler that caught this failure would hide that the request is incomplete.
            parts.resumption.stop(caller, join.stopReason);
        }
    }
}
