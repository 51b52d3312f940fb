package dev.untaint.core.replay.executor;

import dev.untaint.core.step.CallTarget;
import dev.untaint.core.step.Limits;
import dev.untaint.core.step.ServiceCode;
import java.util.function.Consumer;

/** Runs the tasks of replay engines. It keeps no state, and reads and changes nothing on its shard. */
public final class ReplayExecutor {
    private final ExecutorContext context;

    /**
     * {@code checkTarget} throws a step's exception if the target of a call or send is invalid. Any thread
     * calls it.
     */
    public ReplayExecutor(ServiceCode code, Limits limits, Consumer<CallTarget> checkTarget) {
        context = new ExecutorContext(code, limits, checkTarget);
    }

    /** Starts {@code task}. Like this method, {@code onResult} runs on the owner thread. */
    public void execute(byte[] task, Consumer<byte[]> onResult) {
        TaskRun run = new TaskRun(context, task);
        context.code().runBatch(run, () -> onResult.accept(run.getResult()));
    }
}
