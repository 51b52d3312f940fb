package dev.untaint.simulator.workload;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Interprets the program of one call. Each step ends before {@link #resume} returns, and has no other effect. */
public class ProgramInterpreter implements Execution {
    /** What a failed call adds to the register. */
    private static final long FAILURE_NUMBER = 7;

    private static final int INPUT_MODULUS = 5;

    final CallRegistry registry;
    final Invocation invocation;
    final Program program;
    final Deque<Instruction> instructions;

    private final int revision;
    private final RandomGenerator random;
    private long register;
    private long lastId;
    /** A failed step records no ids, so it could not be reproduced if it depended on its own. */
    private long committedId;

    private boolean ignoresFailures;

    /** See {@link Deployment.Version#revisions}. */
    public ProgramInterpreter(CallRegistry registry, int revision, Invocation invocation) {
        this.revision = revision;
        this.registry = registry;

        this.invocation = invocation;
        CallRegistry.Payload input = registry.decode(invocation.input());
        program = input.program();
        register = input.register();
        instructions = new ArrayDeque<>(program.instructions());
        random = new SplittableRandom(invocation.randomSeed());
    }

    @Override
    public void resume(StepContext step) {
        committedId = lastId;
        register = step.getCallOutputs().isEmpty() ? register : 0;
        for (CallOutput output : step.getCallOutputs()) {
            if (output.outcome() == Outcome.OK) {
                register += registry.decode(output.body()).register();
            } else if (ignoresFailures) {
                register += FAILURE_NUMBER;
            } else {
                step.end(new StepResult.Fail(output.outcome(), output.getMessage()));
                return;
            }
        }
        continueStep(step);
    }

    @Override
    public void abort() {}

    final void continueStep(StepContext step) {
        StepResult result = null;
        try {
            while (result == null && !instructions.isEmpty()) {
                Instruction instruction = instructions.removeFirst();
                if (instruction instanceof Instruction.Compute compute && startComputation(compute, step)) {
                    return;
                }
                result = execute(instruction, step);
            }
        } catch (StepException error) {
            result = new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage()));
        }
        endStep(step, result != null ? result : createReturn());
    }

    /** Returns whether the step is continued later. */
    boolean startComputation(Instruction.Compute compute, StepContext step) {
        return false;
    }

    void endStep(StepContext step, StepResult result) {
        step.end(result);
    }

    byte[] encodeCalleeInput(Program callee, long number) {
        return registry.encode(callee, number);
    }

    byte[] encodeOutput(long number) {
        return registry.encode(program, number);
    }

    /** Runs a field access, a send or an emit. Returns null if the step goes on. */
    @Nullable StepResult executeOp(Instruction instruction, StepContext step) {
        if (instruction instanceof Instruction.Send(Program child, long delayMillis)) {
            byte[] input = registry.encode(child, register);
            lastId = step.send(child.target().service(), child.target().key(), child.getHandler(), input, delayMillis);
        } else if (instruction instanceof Instruction.Emit(EffectType type, long delayMillis, String payload)) {
            lastId = step.emit(type.name(), payload.getBytes(StandardCharsets.UTF_8), delayMillis);
        } else if (instruction instanceof Instruction.EmitRemovedType) {
            step.emit(Instruction.EmitRemovedType.TYPE, new byte[0], 0);
        } else if (instruction instanceof Instruction.FieldAccess access) {
            Object result = accessField(access, step);
            register += toNumber(result);
            if (access instanceof Instruction.AtLeast guard && guard.stopsIfFalse() && result.equals(false)) {
                return createReturn();
            }
        }
        return null;
    }

    Object accessField(Instruction.FieldAccess access, StepContext step) {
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

    /** Returns null if the step goes on. */
    private @Nullable StepResult execute(Instruction instruction, StepContext step) {
        switch (instruction) {
            case Instruction.Call call -> {
                ignoresFailures = call.ignoresFailures();
                return new StepResult.Call(
                        call.callees().stream().map(this::createTarget).toList());
            }
            case Instruction.Sleep(long millis) -> {
                return new StepResult.Sleep(millis);
            }
            case Instruction.Fail _ -> {
                return new StepResult.Fail(Outcome.HANDLER_FAILED, "the program fails");
            }

            case Instruction.FieldAccess _, Instruction.Send _, Instruction.Emit _, Instruction.EmitRemovedType _ -> {
                return executeOp(instruction, step);
            }
            case Instruction.Return _ -> {
                return createReturn();
            }
            case Instruction.Compute _ -> {}
            case Instruction.Choose(var options) ->
                options.get(Math.floorMod(register, options.size())).reversed().forEach(instructions::addFirst);
            case Instruction.IfUpgraded(Instruction inner) -> {
                if (revision % 2 == 1) {
                    instructions.addFirst(new Instruction.Load(register));
                    instructions.addFirst(inner);
                }
            }
            case Instruction.Load(long number) -> register = number;
            case Instruction.Reduce(long modulus) -> register = Math.floorMod(register, modulus);
            case Instruction.ReadInput(var source) -> register += Math.floorMod(readInput(source, step), INPUT_MODULUS);

            case Instruction.PlusRegister(Instruction inner) -> instructions.addFirst(addRegister(inner));
        }
        return null;
    }

    private long readInput(Instruction.ReadInput.Source source, StepContext step) {
        return switch (source) {
            case NOW -> step.getTimeMillis();
            case RANDOM -> {
                step.markRandomUse();
                yield random.nextLong();
            }
            case REQUEST_ID -> invocation.request().getSentId();
            case LAST_ID -> committedId;
        };
    }

    private Instruction addRegister(Instruction instruction) {
        return switch (instruction) {
            case Instruction.Put(String field, Value.Int(long number)) ->
                new Instruction.Put(field, new Value.Int(number + register));
            case Instruction.Add(String field, long delta) -> new Instruction.Add(field, delta + register);
            case Instruction.Apply(String field, ServiceOperation operation, long argument) ->
                new Instruction.Apply(field, operation, argument + register);
            case Instruction.AtLeast(String field, long threshold, boolean stopsIfFalse) ->
                new Instruction.AtLeast(field, threshold + register, stopsIfFalse);
            case Instruction.Emit(EffectType type, long delayMillis, String payload) ->
                new Instruction.Emit(type, delayMillis, payload + register);
            default -> instruction;
        };
    }

    private static long toNumber(Object result) {
        return switch (result) {
            case Value.Int(long number) -> number;
            case Value.Bytes(byte[] bytes) -> bytes.length;
            case Boolean isTrue -> isTrue ? 1 : 0;
            case Map<?, ?> fields ->
                fields.size()
                        + fields.values().stream()
                                .mapToLong(ProgramInterpreter::toNumber)
                                .sum();
            default -> 0;
        };
    }

    /** Revisions differ only for some values, so one may reproduce a call and still correct it differently. */
    private StepResult createReturn() {
        return new StepResult.Return(encodeOutput(register % 4 == 1 ? register + revision : register));
    }

    private CallTarget createTarget(Program callee) {
        ServiceKey target = callee.target();
        byte[] input = encodeCalleeInput(callee, register);
        return new CallTarget(target.service(), target.key(), callee.getHandler(), callee.isQuery(), input);
    }
}
