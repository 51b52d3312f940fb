package dev.untaint.model.step;

import java.util.List;

/**
 * What a step depends on, other than its key.
 *
 * @param callOutputs see {@link StepContext#getCallOutputs}
 * @param unconfirmed see {@link StepContext#needsConfirmations}
 * @param inputBytes the input that the step's record holds
 */
public record StepParameters(
        Limits limits,
        Operations operations,
        Mode mode,
        long timeMillis,
        List<CallOutput> callOutputs,
        boolean unconfirmed,
        long inputBytes) {
    /** The kinds of the handler and of its request. */
    public enum Mode {
        COMMAND,
        /** A query handler that a command has called. */
        QUERY_IN_COMMAND,
        QUERY
    }
}
