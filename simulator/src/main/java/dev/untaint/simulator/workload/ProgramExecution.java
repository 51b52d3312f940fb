package dev.untaint.simulator.workload;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.Value;
import dev.untaint.core.step.CallOutput;
import dev.untaint.core.step.CallTarget;
import dev.untaint.core.step.Execution;
import dev.untaint.core.step.Invocation;
import dev.untaint.core.step.StepContext;
import dev.untaint.core.step.StepException;
import dev.untaint.core.step.StepResult;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Interprets the program of one call, step by step, and records what it observes. */
final class ProgramExecution implements Execution {

    private final CallRegistry registry;
    private final SimulatedProcess process;
    private final Invocation invocation;
    private final Program program;
    private final List<ExecutedStep> knownSteps;
    private final Iterator<ExecutedStep> durableSteps;
    private @Nullable Deque<ExecutedStep> ownSteps;
    private @Nullable ExecutedStep currentStep;
    /** The durable step that {@link #currentStep} repeats. */
    private @Nullable ExecutedStep repeatedStep;

    private int nextIndex;
    private boolean ignoresFailures;
    private boolean isAborted;

    ProgramExecution(CallRegistry registry, SimulatedProcess process, Invocation invocation) {
        this.registry = registry;
        this.process = process;
        this.invocation = invocation;
        durableSteps = registry.listDurableSteps(invocation).iterator();
        CallRegistry.Payload input = registry.decode(invocation.input());
        program = input.program();
        knownSteps = new ArrayList<>(input.steps());
    }

    @Override
    public void resume(StepContext step) {
        if (isAborted) {
            throw new IllegalStateException("the shard resumed an aborted call of " + invocation.request());
        }
        currentStep = null;
        repeatedStep = null;
        for (CallOutput output : step.getCallOutputs()) {
            if (output.outcome() == Outcome.OK) {
                registry.decode(output.body()).steps().stream()
                        .filter(calleeStep -> !knownSteps.contains(calleeStep))
                        .forEach(knownSteps::add);
            } else if (!ignoresFailures) {
                step.end(new StepResult.Fail(output.outcome(), output.getMessage()));
                return;
            }
        }
        continueStep(step);
    }

    @Override
    public void abort() {
        isAborted = true;
    }

    private void continueStep(StepContext step) {
        StepResult result = null;
        try {
            while (result == null && nextIndex < program.instructions().size()) {
                Instruction instruction = program.instructions().get(nextIndex++);
                if (instruction instanceof Instruction.Compute(long maxMicros)) {
                    process.executeAfter(registry.drawDurationMicros(maxMicros), () -> continueStep(step));
                    return;
                }
                result = execute(instruction, step);
            }
        } catch (StepException error) {
            result = new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage()));
        }
        if (!isAborted
                && repeatedStep != null
                && !repeatedStep.getAccesses().equals(getCurrentStep().getAccesses())) {
            throw new IllegalStateException(repeatedStep + " ran again as " + currentStep);
        }
        step.end(result != null ? result : createReturn());
    }

    private StepResult createReturn() {
        return new StepResult.Return(registry.encode(program, knownSteps));
    }

    /** Returns null if the step goes on. */
    private @Nullable StepResult execute(Instruction instruction, StepContext step) {
        return switch (instruction) {
            case Instruction.Call call -> {
                ignoresFailures = call.ignoresFailures();
                yield new StepResult.Call(
                        call.callees().stream().map(this::createTarget).toList());
            }
            case Instruction.Sleep(long millis) -> new StepResult.Sleep(millis);
            case Instruction.Fail _ -> new StepResult.Fail(Outcome.HANDLER_FAILED, "the program fails");
            default -> executeOp(instruction, step);
        };
    }

    private CallTarget createTarget(Program callee) {
        ServiceKey target = callee.target();
        byte[] input = registry.encode(callee, knownSteps);
        return new CallTarget(target.service(), target.key(), callee.getHandler(), callee.isQuery(), input);
    }

    private @Nullable StepResult executeOp(Instruction instruction, StepContext step) {
        boolean isRead = instruction instanceof Instruction.Get
                || instruction instanceof Instruction.GetAll
                || instruction instanceof Instruction.AtLeast;
        if (!isRead && step.needsConfirmations()) {
            nextIndex--;
            return new StepResult.AwaitConfirmations();
        }
        ExecutedStep executed = getCurrentStep();
        if (instruction instanceof Instruction.Send(Program child, long delayMillis)) {
            byte[] input = registry.encode(child, List.of());
            step.send(child.target().service(), child.target().key(), child.getHandler(), input, delayMillis);
        } else if (instruction instanceof Instruction.Emit(EffectType type, long delayMillis, String payload)) {
            step.emit(type.name(), payload.getBytes(StandardCharsets.UTF_8), delayMillis);
        } else if (instruction instanceof Instruction.FieldAccess access) {
            Object result;
            try {
                result = accessField(access, step);
            } catch (StepException error) {
                executed.getAccesses().add(new ExecutedStep.Access(access, ExecutedStep.FAILED));
                throw error;
            }
            executed.getAccesses().add(new ExecutedStep.Access(access, result));
            if (access instanceof Instruction.AtLeast guard && guard.stopsIfFalse() && result.equals(false)) {
                return createReturn();
            }
        }
        return null;
    }

    private ExecutedStep getCurrentStep() {
        if (currentStep == null) {
            currentStep = new ExecutedStep(invocation.request().id(), program.target(), knownSteps);
            if (durableSteps.hasNext()) {
                repeatedStep = durableSteps.next();
                knownSteps.add(repeatedStep);
                return currentStep;
            }
            knownSteps.add(currentStep);
            if (ownSteps == null) {
                ownSteps = isAborted ? new ArrayDeque<>() : registry.startCall(invocation);
            }
            ownSteps.add(currentStep);
        }
        return currentStep;
    }

    private static Object accessField(Instruction.FieldAccess access, StepContext step) {
        switch (access) {
            case Instruction.Get get -> {
                return step.get(get.field());
            }
            case Instruction.GetAll _ -> {
                return new TreeMap<>(step.getAll());
            }
            case Instruction.AtLeast guard -> {
                return step.atLeast(guard.field(), guard.threshold());
            }
            case Instruction.Put put -> step.put(put.field(), put.value());
            case Instruction.Add add -> step.add(add.field(), add.delta());
            case Instruction.Apply apply ->
                step.apply(apply.field(), apply.operation().name(), new Value.Int(apply.argument()));
        }
        return ExecutedStep.WRITTEN;
    }
}
