package dev.untaint.protocol.message;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The small messages that end a call whose large message does not fit the buffer of its connection. */
public final class RejectedMessages {
    private static final byte[] REASON =
            "too many large messages wait for the connection between two processes".getBytes(StandardCharsets.UTF_8);

    private RejectedMessages() {}

    public static ContextMessage.JoinReply createRefusal(ContextMessage.Join join) {
        return new ContextMessage.JoinReply(join.joinId(), Outcome.UNAVAILABLE, REASON);
    }

    /** Returns the failure to send in place of a successful reply, and null for any other message. */
    public static @Nullable Message createSubstitute(Message message) {
        return switch (message) {
            case Routed routed
            when createSubstitute(routed.body()) instanceof ShardMessage body ->
                new Routed(routed.senderId(), routed.receiverId(), routed.writerEpoch(), body);
            case CallMessage.Reply reply when reply.outcome() == Outcome.OK -> removeOutput(reply);
            case CallMessage.ForwardReply reply
            when reply.outcome() == Outcome.OK ->
                new CallMessage.ForwardReply(
                        reply.callId(),
                        Outcome.ofInterruption(!Ids.isQuery(reply.requestId())),
                        reply.requestId(),
                        reply.epoch(),
                        reply.underRepair(),
                        REASON);
            case ContextMessage.JoinReply reply
            when reply.outcome() == Outcome.OK ->
                new ContextMessage.JoinReply(reply.joinId(), Outcome.OUTCOME_UNKNOWN, REASON);
            default -> null;
        };
    }

    /**
     * Returns whether {@code reply} is a substitute. A resumable call asks again for its output, and any other fails.
     */
    public static boolean isSubstitute(CallMessage.Reply reply) {
        return reply.outcome() == Outcome.OVERLOADED;
    }

    private static CallMessage.Reply removeOutput(CallMessage.Reply reply) {
        return new CallMessage.Reply(
                reply.callId(),
                Outcome.OVERLOADED,
                REASON,
                reply.epoch(),
                reply.underRepair(),
                reply.confirmed(),
                reply.callCount(),
                reply.pausedMillis(),
                reply.saturated(),
                reply.mayHaveOutputs(),
                reply.mayHaveOrphans(),
                reply.timestamp());
    }
}
