package dev.untaint.shard.call;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Starts the synchronous calls that arrive, takes their callers' confirmations, and sends their replies. */
public final class IncomingCalls {
    /** The output of a call whose reply has been sent, once its reads are durable. */
    static final CallOutput CONFIRMED = new CallOutput(Outcome.OK, new byte[0]);

    /** The call that waits for a callee on this shard. */
    final class Caller implements Origin {
        private final int nodeId;
        private final long callId;
        private final CallMessage.Invoke invoke;

        private Caller(int nodeId, CallMessage.Invoke invoke) {
            this.nodeId = nodeId;
            this.callId = invoke.callId();
            this.invoke = invoke;
        }

        /** Asks the caller for its confirmation, which it sends unasked only to a command handler. */
        void requestConfirmation(Call call) {
            unconfirmedCalls.put(new CallKey(nodeId, callId), call);
            session.send(nodeId, new CallMessage.CallerConfirmRequest(callId));
        }

        private void stopAwaitingConfirmation(Call call) {
            if (!call.callerConfirmed) {
                unconfirmedCalls.remove(new CallKey(nodeId, callId));
            }
        }

        void reply(Call call, CallOutput output, boolean confirmed) {
            stopAwaitingConfirmation(call);
            session.send(nodeId, createReply(callId, call, output, confirmed));
        }

        @Override
        public void respond(Call call, CallOutput output) {
            if (!call.replied) {
                reply(call, output, true);
            } else if (output.outcome() == Outcome.OK) {
                confirmations.add(nodeId, callId);
            } else {
                session.send(nodeId, new CallMessage.Confirm(new long[] {callId}, false));
            }
        }

        @Override
        public void keepAlive() {
            session.send(nodeId, new CallMessage.KeepAlive(callId));
        }

        @Override
        public void redirect(Call call, int ownerId) {
            stopAwaitingConfirmation(call);
            session.send(ownerId, new CallMessage.RedirectedInvoke(nodeId, invoke));
        }
    }

    private record CallKey(int callerNodeId, long callId) {}

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final ConfirmationBatch confirmations;
    /** The calls that have not replied, and expect a {@link CallMessage.CallerConfirm}. */
    private final Map<CallKey, Call> unconfirmedCalls = new LinkedHashMap<>();

    IncomingCalls(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
        confirmations = new ConfirmationBatch(session, callIds -> new CallMessage.Confirm(callIds, true));
    }

    public void onInvoke(int senderNodeId, CallMessage.Invoke invoke) {
        Caller caller = new Caller(senderNodeId, invoke);
        Call call = createCall(caller, invoke);
        call.callerConfirmed = invoke.callerConfirmed();
        if (!call.callerConfirmed && !call.queryHandler) {
            unconfirmedCalls.put(new CallKey(senderNodeId, invoke.callId()), call);
        }
        String error = call.findHandlerError(context);
        if (error != null) {
            caller.respond(call, CallOutput.createFailure(Outcome.INVALID_REQUEST, error));
        } else if (parts.stop.refusesCall(call.request)) {
            caller.respond(
                    call, CallOutput.createFailure(Outcome.UNAVAILABLE, context.info.getName() + " is stopping"));
        } else {
            parts.runner.start(call);
        }
    }

    Call createCall(Origin origin, CallMessage.Invoke invoke) {
        session.clock.observeTimestamp(invoke.timestamp());
        HandlerInfo handler = context.code.findHandler(invoke.handler());
        // The caller's view decides: it sends its confirmation only if it expected a command handler.
        boolean queryHandler = invoke.queryHandler() || (handler != null && handler.query());
        Call call = new Call(
                origin,
                invoke.request(),
                invoke.epoch(),
                invoke.callPath(),
                invoke.key(),
                invoke.handler(),
                invoke.input(),
                queryHandler);
        call.callBudget = invoke.callBudget();
        call.replayable = invoke.replayable();
        call.ancestry = invoke.ancestry();
        call.isBulk = invoke.bulk();
        return call;
    }

    CallMessage.Reply createReply(long callId, Call call, CallOutput output, boolean confirmed) {
        return new CallMessage.Reply(
                callId,
                output.outcome(),
                output.body(),
                Math.max(call.epoch, call.requiredEpoch),
                call.underRepair,
                confirmed,
                call.callCount,
                call.pausedMillis,
                call.saturated || (!call.queryHandler && session.findSaturation() != null),
                call.mayHaveOutputs(),
                call.mayHaveOrphans,
                call.query ? Timestamps.NONE : session.clock.getTimestamp());
    }

    public void onCallerConfirm(int senderNodeId, CallMessage.CallerConfirm confirm) {
        for (long callId : confirm.callIds()) {
            Call call = unconfirmedCalls.remove(new CallKey(senderNodeId, callId));
            if (call != null && confirm.durable()) {
                parts.confirmations.onCallerConfirmed(call);
            } else if (call != null) {
                abortUnconfirmedCall(call, senderNodeId);
            }
        }
    }

    public void onDisconnect(int nodeId) {
        for (CallKey key : List.copyOf(unconfirmedCalls.keySet())) {
            Call call = key.callerNodeId == nodeId ? unconfirmedCalls.remove(key) : null;
            if (call != null) {
                abortUnconfirmedCall(call, nodeId);
            }
        }
    }

    private void abortUnconfirmedCall(Call call, int callerNodeId) {
        parts.runner.abort(
                call,
                Outcome.UNAVAILABLE,
                "the caller on node " + callerNodeId + " did not confirm that its records are durable");
    }

    /** A confirmation can be lost or overtake its call, and a caller that has failed sends none. */
    public void repeatConfirmRequests() {
        unconfirmedCalls.forEach((key, call) -> {
            if (call.confirmationWait != null) {
                session.send(key.callerNodeId, new CallMessage.CallerConfirmRequest(key.callId));
            }
        });
    }
}
