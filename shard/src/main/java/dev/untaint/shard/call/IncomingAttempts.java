package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.DefaultMembers;
import dev.untaint.model.step.Digests;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The callee's side of {@link OutgoingAttempts}. An attempt that a failure of this shard ends is deferred. */
public final class IncomingAttempts {
    private record AttemptId(int callerId, long callId) {}

    private final class Caller implements Origin {
        final AttemptId id;

        Caller(AttemptId id) {
            this.id = id;
        }

        @Override
        public void respond(Call call, CallOutput output) {
            if (call.aborted && output.outcome() != Outcome.REQUEST_UNDONE) {
                defer(output.getMessage());
            } else {
                running.remove(id);
                session.send(id.callerId, parts.incomingCalls.createReply(id.callId, call, output, true));
            }
        }

        @Override
        public void keepAlive() {
            // The caller polls.
        }

        @Override
        public void redirect(Call call, int ownerId) {
            defer(context.info.getName() + " no longer owns the key");
        }

        void defer(String reason) {
            running.remove(id);
            session.send(id.callerId, new CallMessage.Deferred(id.callId, reason, parts.cleaner.getAttemptWatermark()));
        }
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final Set<AttemptId> running = new HashSet<>();

    IncomingAttempts(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public void onInvoke(int senderId, CallMessage.ResumableInvoke message) {
        CallMessage.Invoke invoke = message.invoke();
        Caller caller = new Caller(new AttemptId(senderId, invoke.callId()));
        if (invoke.callPath().isEmpty() || Ids.isQuery(invoke.request().id()) || !running.add(caller.id)) {
            return;
        }
        if (parts.stop.refusesCall(invoke.request())) {
            caller.defer(context.info.getName() + " is stopping");
            return;
        }
        Call call = parts.incomingCalls.createCall(caller, invoke);
        Attempt attempt = new Attempt(new CallOwner.Caller(
                senderId,
                message.callerSplitHash(),
                Digests.digestTarget(invoke.key(), invoke.handler(), DefaultMembers.removeFrom(invoke.input()))));
        attempt.timestamp = message.attemptTimestamp();
        call.attempt = attempt;
        call.keyedRun = message.keyedRun();
        parts.runner.start(call);
    }

    /** A shard without a lease does not answer, so that the caller looks for another owner. */
    public void onPoll(int senderId, long[] callIds) {
        if (session.isServing(context.getMonotonicMillis())) {
            session.send(
                    senderId,
                    new CallMessage.MissingCalls(Arrays.stream(callIds)
                            .filter(callId -> !running.contains(new AttemptId(senderId, callId)))
                            .toArray()));
        }
    }
}
