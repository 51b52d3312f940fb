package dev.untaint.shard;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;

/** The response to a client. {@code requestId} is {@link Ids#NONE} if the request did not start, or is not known to. */
public record IngressResponse(CallOutput output, long requestId, int epoch, boolean underRepair) {
    public static IngressResponse createFailure(Outcome outcome, String message) {
        return new IngressResponse(CallOutput.createFailure(outcome, message), Ids.NONE, 0, false);
    }
}
