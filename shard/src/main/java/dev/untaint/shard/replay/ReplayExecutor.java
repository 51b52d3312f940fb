package dev.untaint.shard.replay;

import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.CodeStop;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs the tasks of replay engines. It keeps no state, and reads and changes nothing on its shard. */
public final class ReplayExecutor {
    private final ExecutorContext context;

    /**
     * {@code checkTarget} throws a step's exception if the target of a call or send is invalid. {@code getVersionAt}
     * returns the version of the service that ran the shard's steps at a timestamp. Any thread calls them.
     */
    public ReplayExecutor(
            ServiceCode code, Limits limits, Consumer<CallTarget> checkTarget, LongFunction<String> getVersionAt) {
        context = new ExecutorContext(code, limits, checkTarget, getVersionAt);
    }

    /**
     * Starts {@code task}. Like this method, {@code onResult} runs on the owner thread. It gets the result, and why
     * this process's code has stopped items.
     */
    public void execute(byte[] task, BiConsumer<byte[], Set<CodeStop.Kind>> onResult) {
        TaskRun run = new TaskRun(context, task);
        context.code().runBatch(run, () -> onResult.accept(run.getResult(), run.getCodeStopKinds()));
    }
}
