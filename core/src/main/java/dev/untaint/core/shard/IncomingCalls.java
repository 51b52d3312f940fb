package dev.untaint.core.shard;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;

/** Starts the synchronous calls that arrive, and sends their replies. Confirmations of one event go in one message. */
final class IncomingCalls {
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

        void reply(Call call, CallOutput output, boolean confirmed) {
            session.send(
                    nodeId,
                    new CallMessage.Reply(
                            callId,
                            output.outcome(),
                            output.body(),
                            Math.max(call.epoch, call.requiredEpoch),
                            call.underRepair,
                            confirmed,
                            call.callCount,
                            call.pausedMillis,
                            call.saturated || (!call.queryHandler && session.findSaturation() != null)));
        }

        @Override
        public void respond(Call call, CallOutput output) {
            if (!call.replied) {
                reply(call, output, true);
            } else if (output.outcome() == Outcome.OK) {
                addConfirmation(nodeId, callId);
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
            session.send(ownerId, new CallMessage.RedirectedInvoke(nodeId, invoke));
        }
    }

    private final Session session;
    private final ShardContext context;
    private final Map<Integer, LongArrayList> confirmations = new LinkedHashMap<>();

    IncomingCalls(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void onInvoke(int senderNodeId, CallMessage.Invoke invoke) {
        Caller caller = new Caller(senderNodeId, invoke);
        HandlerInfo handler = context.code.findHandler(invoke.handler());
        // The caller's view decides: it waited for its reads only if it expected a command handler.
        Call call = new Call(
                caller,
                invoke.request(),
                invoke.epoch(),
                invoke.callPath(),
                invoke.key(),
                invoke.handler(),
                invoke.input(),
                invoke.queryHandler() || (handler != null && handler.query()));
        call.callBudget = invoke.callBudget();
        if (handler == null || (invoke.queryHandler() && !handler.query())) {
            String kind = handler == null ? "handler " : "query handler ";
            caller.respond(
                    call,
                    CallOutput.createFailure(
                            Outcome.INVALID_REQUEST,
                            "service " + context.info.service() + " has no " + kind + invoke.handler()));
        } else {
            session.calls.start(call);
        }
    }

    private void addConfirmation(int nodeId, long callId) {
        boolean first = confirmations.isEmpty();
        confirmations.computeIfAbsent(nodeId, _ -> new LongArrayList()).add(callId);
        if (first) {
            session.execute(this::sendConfirmations);
        }
    }

    private void sendConfirmations() {
        confirmations.forEach(
                (nodeId, callIds) -> session.send(nodeId, new CallMessage.Confirm(callIds.toLongArray(), true)));
        confirmations.clear();
    }
}
