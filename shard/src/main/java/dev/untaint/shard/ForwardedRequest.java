package dev.untaint.shard;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.call.PendingReplies;
import java.util.function.Consumer;

/** A client's request that waits for the owner of its key. */
public final class ForwardedRequest extends PendingReplies.Entry {
    /** Its client may have sent an earlier attempt, which only the owner knows. */
    private final boolean keyedCommand;

    private final IngressRequest request;
    private final Consumer<IngressResponse> onResponse;

    public ForwardedRequest(
            int ownerId, IngressRequest request, boolean command, Consumer<IngressResponse> onResponse) {
        super(ownerId, command, !command || request.idempotencyKey() != null);
        keyedCommand = command && request.idempotencyKey() != null;
        this.request = request;
        this.onResponse = onResponse;
    }

    /** Responds to the client that {@code reply} is for, if it still waits in {@code pendingReplies}. */
    public static void deliverReply(PendingReplies pendingReplies, CallMessage.ForwardReply reply) {
        if (pendingReplies.remove(reply.callId()) instanceof ForwardedRequest entry) {
            entry.onResponse.accept(new IngressResponse(
                    new CallOutput(entry.convertOutcome(reply.outcome()), reply.body()),
                    reply.requestId(),
                    reply.epoch(),
                    reply.underRepair()));
        }
    }

    /** A refusal promises that the client's request has written nothing, which a lost attempt may have done. */
    private Outcome convertOutcome(Outcome outcome) {
        return switch (outcome) {
            case OVERLOADED, UNAVAILABLE, PRINCIPAL_CONTAINED ->
                hasLostCommandAttempt() ? Outcome.OUTCOME_UNKNOWN : outcome;
            default -> outcome;
        };
    }

    @Override
    protected CallMessage createMessage(long callId) {
        return (hasLostCommandAttempt() ? request.markResent() : request).createForward(callId);
    }

    @Override
    protected void fail(String reason) {
        onResponse.accept(
                IngressResponse.createFailure(Outcome.ofInterruption(keyedCommand || mayHaveOutputs()), reason));
    }
}
