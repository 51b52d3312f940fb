package dev.untaint.analysis.replay;

import dev.untaint.model.record.Value;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The code of every test service. A handler is a query if its name is "query", and not resubmittable if it is
 * "fixed".
 */
final class TestCode implements ServiceCode {
    /** One run of a handler. */
    interface Steps {
        StepResult runStep(StepContext step);
    }

    final Map<String, Function<Invocation, Steps>> handlers = new HashMap<>();
    final List<HandlerCode> earlierVersions = new ArrayList<>();
    String version = "";

    /** This many further operations throw an {@link OutOfMemoryError}. */
    int outOfMemoryCount;

    @Override
    public String getVersion() {
        return version;
    }

    @Override
    public List<HandlerCode> listEarlierVersions() {
        return earlierVersions;
    }

    @Override
    public @Nullable HandlerInfo findHandler(String name) {
        return handlers.containsKey(name) ? new HandlerInfo(name.equals("query"), true, !name.equals("fixed")) : null;
    }

    Steps createSteps(Invocation invocation) {
        return Objects.requireNonNull(handlers.get(invocation.handler())).apply(invocation);
    }

    @Override
    public Execution createExecution(Invocation invocation) {
        Steps steps = createSteps(invocation);
        return new Execution() {
            @Override
            public void resume(StepContext step) {
                step.end(runStep(steps, step));
            }

            @Override
            public void abort() {}
        };
    }

    static StepResult runStep(Steps steps, StepContext step) {
        try {
            return steps.runStep(step);
        } catch (StepException error) {
            return new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage()));
        }
    }

    @Override
    public boolean hasOperation(String name) {
        return true;
    }

    /** "max" keeps the maximum, and any other operation depends on the order. */
    @Override
    public Value applyOperation(String name, Value current, Value argument) {
        if (outOfMemoryCount > 0) {
            outOfMemoryCount--;
            throw new OutOfMemoryError("injected failure");
        }
        long before = current instanceof Value.Int(long number) ? number : 0;
        long operand = ((Value.Int) argument).value();
        return new Value.Int(name.equals("max") ? Math.max(before, operand) : (3 * before + operand) % 11);
    }

    @Override
    public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        throw new UnsupportedOperationException("a replay must not execute an effect");
    }

    @Override
    public boolean hasCompensator(String type) {
        return false;
    }

    @Override
    public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        throw new UnsupportedOperationException("a replay must not compensate an effect");
    }
}
