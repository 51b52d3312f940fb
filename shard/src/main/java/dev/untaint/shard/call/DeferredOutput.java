package dev.untaint.shard.call;

import dev.untaint.model.record.CallOwner;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import java.util.Objects;

/**
 * Returns the output of a resumable call in a step of its own, since the record of the handler's last step cannot hold
 * it too. That step is recorded as if it had ended with {@link #SUSPENSION}.
 */
record DeferredOutput(Execution handler, StepResult.Return result) implements Execution {
    static final StepResult SUSPENSION = new StepResult.Sleep(0);

    /** Nobody gets the output of a child request, and one beyond the limit fails its step. */
    static boolean isNeeded(ActiveStep step, StepResult.Return result) {
        Attempt attempt = step.call.attempt;
        int outputBytes = result.output().length;
        return attempt != null
                && !(attempt.owner instanceof CallOwner.Sender)
                && outputBytes <= Limits.MAX_STEP_BYTES
                && outputBytes + step.executor.getRecordBytes() > Limits.MAX_STEP_BYTES;
    }

    /** Makes {@code result} that of the call's next step, and returns the result of the present one. */
    static StepResult deferResult(Call call, StepResult.Return result) {
        call.execution = new DeferredOutput(Objects.requireNonNull(call.execution), result);
        return SUSPENSION;
    }

    @Override
    public void resume(StepContext step) {
        step.end(result);
    }

    @Override
    public void abort() {}

    @Override
    public void release() {
        handler.release();
    }
}
