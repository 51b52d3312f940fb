package dev.untaint.shard.replay;

import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.CodeStop;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the tasks of replay engines. It keeps no state, and reads and changes nothing on its shard. */
public final class ReplayExecutor {
    private final Supplier<ExecutorContext> createContext;

    /**
     * {@code checkTarget} throws a step's exception if the target of a call or send is invalid. It ignores retirements,
     * and any thread calls it.
     */
    public ReplayExecutor(
            ServiceCode code,
            Limits limits,
            Consumer<CallTarget> checkTarget,
            Supplier<DeploymentHistory> getDeployments) {
        createContext = () -> new ExecutorContext(code, limits, checkTarget, getDeployments.get());
    }

    /**
     * Starts {@code task}. Like this method, {@code onResult} runs on the owner thread. It gets the result, and how
     * that depends on this process's code.
     */
    public void execute(byte[] task, BiConsumer<byte[], Set<CodeStop.Kind>> onResult) {
        ExecutorContext context = createContext.get();
        TaskRun run = new TaskRun(context, task);
        context.code().runBatch(run, () -> onResult.accept(run.getResult(), run.getCodeStopKinds()));
    }
}
