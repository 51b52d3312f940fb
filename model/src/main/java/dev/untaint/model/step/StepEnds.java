package dev.untaint.model.step;

import dev.untaint.model.record.Outcome;
import org.jspecify.annotations.Nullable;

/** Decides how a step's result ends its call, equally for live and for replayed calls. */
public final class StepEnds {
    private StepEnds() {}

    /**
     * Returns null if the call goes on.
     *
     * @param mayHaveOutputs false only if the call and its callees have written, sent and emitted nothing
     */
    public static @Nullable CallOutput findOutput(StepResult result, boolean mayHaveOutputs, boolean resumable) {
        try {
            return switch (result) {
                case StepResult.Return(byte[] output, var _) -> {
                    Limits.check("output", output.length, "max_step_bytes", Limits.MAX_STEP_BYTES);
                    yield new CallOutput(Outcome.OK, output);
                }
                case StepResult.Fail(Outcome outcome, String message) -> {
                    // The other outcomes have a meaning in the protocol, so a handler cannot claim them.
                    Outcome allowed = switch (outcome) {
                        case INVALID_REQUEST -> outcome;
                        case UNAVAILABLE -> Outcome.ofInterruption(mayHaveOutputs);
                        case OUTCOME_UNKNOWN -> Outcome.ofInterruption(mayHaveOutputs || resumable);
                        default -> Outcome.HANDLER_FAILED;
                    };
                    yield CallOutput.createFailure(allowed, message);
                }
                case StepResult.Sleep(long millis) -> {
                    Limits.check("sleep", millis, "max_sleep_millis", Limits.MAX_SLEEP_MILLIS);
                    yield null;
                }
                case StepResult.Call _, StepResult.Await _, StepResult.AwaitConfirmations _, StepResult.Defer _ -> null;
            };
        } catch (StepException error) {
            return error.toOutput();
        }
    }
}
