package dev.untaint.shard.host;

import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.Routed;
import org.jspecify.annotations.Nullable;

/** Tells the sender of a call, a forwarded request or a probe that it has not reached a shard that serves. */
final class Refusals {
    private Refusals() {}

    /** Returns the answer to {@code request}, or null if its sender needs none. See {@link CallMessage.Refused}. */
    static @Nullable Routed createRefusal(Routed request, boolean finishingCalls, String reason) {
        record Caller(int id, long callId) {}
        Caller caller = switch (request.body()) {
            case CallMessage.Invoke invoke -> new Caller(request.senderId(), invoke.callId());
            case CallMessage.Forward forward -> new Caller(request.senderId(), forward.callId());
            case CallMessage.RedirectedInvoke(int callerId, var invoke) -> new Caller(callerId, invoke.callId());
            case CallMessage.RedirectedForward(int callerId, var forward) -> new Caller(callerId, forward.callId());
            case CallMessage.Probe _ -> new Caller(request.senderId(), 0);
            default -> null;
        };
        return caller == null
                ? null
                : new Routed(
                        request.receiverId(),
                        caller.id,
                        0,
                        new CallMessage.Refused(caller.callId, finishingCalls, reason, false));
    }

    static void sendRefusal(ShardRouter router, Routed request, boolean finishingCalls, String reason) {
        Routed refusal = createRefusal(request, finishingCalls, reason);
        if (refusal != null) {
            router.send(refusal.senderId(), 0, refusal.receiverId(), refusal.body());
        }
    }
}
