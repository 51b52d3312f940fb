package dev.untaint.simulator.workload;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A live execution of a program, which takes simulated time, and records what each step observes and depends on. */
final class ProgramExecution extends ProgramInterpreter {
    private final SimulatedProcess process;
    private final HeapShortage heapShortage;
    private final CallId id;
    private final long executionNumber;
    private final List<ExecutedStep> knownSteps;
    private final Iterator<ExecutedStep> durableSteps;
    private @Nullable Deque<ExecutedStep> ownSteps;
    private @Nullable ExecutedStep currentStep;
    /** The durable step that {@link #currentStep} repeats. */
    private @Nullable ExecutedStep repeatedStep;

    private int calleeCount;
    private boolean isAborted;

    ProgramExecution(
            CallRegistry registry,
            int revision,
            SimulatedProcess process,
            HeapShortage heapShortage,
            Invocation invocation) {
        super(registry, revision, invocation);
        this.process = process;
        this.heapShortage = heapShortage;
        executionNumber = registry.createExecutionNumber();
        id = new CallId(invocation.request().id(), invocation.callPath());
        durableSteps = registry.listDurableSteps(invocation).iterator();
        knownSteps = new ArrayList<>(registry.listKnownSteps(invocation.input(), id, false));
    }

    @Override
    public void resume(StepContext step) {
        if (isAborted) {
            throw new IllegalStateException("the shard resumed an aborted call of " + invocation.request());
        }
        currentStep = null;
        repeatedStep = null;
        int calleeIndex = calleeCount - step.getCallOutputs().size();
        for (CallOutput output : step.getCallOutputs()) {
            CallId callee = getCalleeId(calleeIndex++);
            if (output.outcome() == Outcome.OK) {
                registry.listKnownSteps(output.body(), callee, true).stream()
                        .filter(calleeStep -> !knownSteps.contains(calleeStep))
                        .forEach(knownSteps::add);
            }
        }
        super.resume(step);
    }

    @Override
    public void abort() {
        isAborted = true;
    }

    @Override
    boolean startComputation(Instruction.Compute compute, StepContext step) {
        process.executeAfter(registry.drawDurationMicros(compute.maxMicros()), () -> continueStep(step));
        return true;
    }

    @Override
    void endStep(StepContext step, StepResult result) {
        if (!isAborted
                && repeatedStep != null
                && !heapShortage.getFailedSteps().contains(currentStep)
                && !repeatedStep.getAccesses().equals(getCurrentStep().getAccesses())) {
            throw new IllegalStateException(repeatedStep + " ran again as " + currentStep);
        }
        step.end(result);
    }

    @Override
    byte[] encodeCalleeInput(Program callee, long number) {
        return registry.encode(callee, number, getCalleeId(calleeCount++), false, knownSteps);
    }

    @Override
    byte[] encodeOutput(long number) {
        return registry.encode(program, number, id, true, knownSteps);
    }

    @Override
    @Nullable StepResult executeOp(Instruction instruction, StepContext step) {
        boolean isRead = instruction instanceof Instruction.Get
                || instruction instanceof Instruction.GetAll
                || instruction instanceof Instruction.AtLeast;
        if (!isRead && step.needsConfirmations()) {
            instructions.addFirst(instruction);
            return new StepResult.AwaitConfirmations();
        }
        if (instruction instanceof Instruction.EmitRemovedType) {
            return new StepResult.Fail(Outcome.HANDLER_FAILED, "the service has no such effect type");
        }
        return heapShortage.observeErrors(getCurrentStep(), () -> {
            StepResult error = heapShortage.drawHandlerError();
            return error != null ? error : super.executeOp(instruction, step);
        });
    }

    @Override
    Object accessField(Instruction.FieldAccess access, StepContext step) {
        Object result = ExecutedStep.FAILED;
        try {
            result = super.accessField(access, step);
            return result;
        } finally {
            getCurrentStep().getAccesses().add(new ExecutedStep.Access(access, result));
        }
    }

    private CallId getCalleeId(int index) {
        return new CallId(id.requestId(), (id.callPath().isEmpty() ? "" : id.callPath() + ".") + index);
    }

    private ExecutedStep getCurrentStep() {
        if (currentStep == null) {
            currentStep = new ExecutedStep(
                    id.requestId(), new ServiceKey(program.target().service(), invocation.key()), knownSteps);
            if (durableSteps.hasNext()) {
                repeatedStep = durableSteps.next();
                knownSteps.add(repeatedStep);
                return currentStep;
            }
            knownSteps.add(currentStep);
            if (ownSteps == null) {
                ownSteps = isAborted ? new ArrayDeque<>() : registry.startCall(invocation, executionNumber);
            }
            ownSteps.add(currentStep);
        }
        return currentStep;
    }
}
