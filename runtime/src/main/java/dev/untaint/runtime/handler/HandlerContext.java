package dev.untaint.runtime.handler;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.ExternalService;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.HttpCall;
import dev.untaint.api.Operation;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The typed context of one call, confined to its {@link HandlerThread}. Query handlers get the same class: the shard
 * refuses their writes.
 */
final class HandlerContext implements CommandContext {
    private static final int FIELD_OVERHEAD_BYTES = 48;

    private final Service service;
    private final Invocation invocation;
    private final CallSteps thread;
    private final ContextTickets tickets;
    private final CallMemory.Account memory;
    private final ObservedFields observedFields = new ObservedFields();

    private @Nullable RandomGenerator random;

    HandlerContext(
            Service service,
            Invocation invocation,
            CallSteps thread,
            ContextTickets tickets,
            CallMemory.Account memory) {
        this.memory = memory;
        this.tickets = tickets;
        this.service = service;
        this.invocation = invocation;
        this.thread = thread;
    }

    @Override
    public String key() {
        return getInvocation().key();
    }

    @Override
    public String principal() {
        return getInvocation().request().principal();
    }

    @Override
    public String requestId() {
        return Ids.formatRequestId(getInvocation().request().getSentId());
    }

    @Override
    public Instant now() {
        return Instant.ofEpochMilli(thread.getStep().getTimeMillis());
    }

    @Override
    public RandomGenerator random() {
        StepContext step = thread.getStep();
        if (random == null) {
            step.markRandomUse();
            random = new SplittableRandom(invocation.randomSeed());
        }
        return random;
    }

    @Override
    public <T> @Nullable T get(Field<T> field) {
        // The read is recorded first, so a call that fails on its size has observed the value.
        Value value = evaluateOp(step -> step.get(field.name()));
        reserveMemory(value, 0);
        return observedFields.decodeField(field, value);
    }

    @Override
    public FieldValues getAll() {
        FieldSnapshot snapshot = new FieldSnapshot(evaluateOp(StepContext::getAll), observedFields);
        snapshot.values().forEach((name, value) -> reserveMemory(value, FIELD_OVERHEAD_BYTES + name.length()));
        return snapshot;
    }

    @Override
    public boolean atLeast(Field<Long> field, long threshold) {
        return evaluateOp(step -> step.atLeast(field.name(), threshold));
    }

    @Override
    public <T> void set(Field<T> field, T value) {
        runOp(step -> step.put(
                field.name(),
                observedFields.inStep(step).encodeField(field, value, step.findRecordedWrite(field.name()))));
    }

    @Override
    public void delete(Field<?> field) {
        runOp(step -> {
            observedFields.inStep(step).deleteField(field);
            step.put(field.name(), Value.ABSENT);
        });
    }

    @Override
    public void add(Field<Long> field, long delta) {
        runOp(step -> step.add(field.name(), delta));
    }

    @Override
    public <T, A> void apply(Field<T> field, Operation<T, A> operation, A argument) {
        runOp(step -> step.apply(
                field.name(),
                operation.name(),
                observedFields
                        .inStep(step)
                        .encodeArgument(operation.argumentType(), argument, step.findRecordedWrite(field.name()))));
    }

    @Override
    public <I> String send(CommandRef<I, ?> handler, String key, I input, Duration delay) {
        return Ids.formatRequestId(evaluateOutput(step -> step.send(
                handler.service(),
                key,
                handler.name(),
                PassedValues.encodeSentValue(step, input, handler.inputType()),
                toMillis(delay))));
    }

    @Override
    public <P> String emit(EffectType<P> type, P payload, Duration delay) {
        if (!service.effects().containsKey(type.name()) && !thread.checksEffectTypes()) {
            throw new HandlerFailedException(
                    "service '%s' has no effect type '%s'".formatted(service.name(), type.name()));
        }
        return Ids.formatEffectId(evaluateOutput(step -> step.emit(
                type.name(), PassedValues.encodeSentValue(step, payload, type.payloadType()), toMillis(delay))));
    }

    @Override
    public <I, O> O call(QueryRef<I, O> handler, String key, I input) {
        return createCallGroup().callOne(handler, key, input);
    }

    @Override
    public <O> O call(QueryRef<Void, O> handler, String key) {
        return createCallGroup().callOne(handler, key, null);
    }

    @Override
    public <I, O> O call(CommandRef<I, O> handler, String key, I input) {
        return createCallGroup().callOne(handler, key, input);
    }

    @Override
    public <T> T callOverHttp(HttpCall<T> call) {
        return tickets.exchange(thread, getInvocation(), call);
    }

    @Override
    public <I, O> O callExternal(ExternalService<I, O> external, I request) {
        return new ExternalCall<>(external, thread, tickets.getLoop(), getInvocation()).run(request, memory);
    }

    @Override
    public ParallelCalls parallel() {
        thread.getStep();
        return createCallGroup();
    }

    @Override
    public void sleep(Duration duration) {
        thread.suspend(new StepResult.Sleep(toMillis(duration)));
    }

    private CallGroup createCallGroup() {
        return new CallGroup(thread, memory, invocation.resumable());
    }

    private void reserveMemory(Value value, long overheadBytes) {
        memory.reserve(overheadBytes + (value instanceof Value.Bytes(byte[] bytes) ? bytes.length : Long.BYTES));
    }

    private Invocation getInvocation() {
        thread.getStep();
        return invocation;
    }

    private void runOp(Consumer<StepContext> op) {
        evaluateOutput(step -> {
            op.accept(step);
            return step;
        });
    }

    /** Evaluates an op that writes, sends or emits. */
    private <T> T evaluateOutput(Function<StepContext, T> op) {
        while (thread.getStep().needsConfirmations()) {
            thread.suspend(new StepResult.AwaitConfirmations());
        }
        return evaluateOp(op);
    }

    private <T> T evaluateOp(Function<StepContext, T> op) {
        StepContext step = thread.getStep();
        try {
            return op.apply(step);
        } catch (StepException e) {
            throw new UntaintException(Outcomes.toErrorCode(e.getOutcome()), String.valueOf(e.getMessage()));
        }
    }

    /** Saturates instead of overflowing, so that the shard reports its limit. */
    private static long toMillis(Duration duration) {
        return TimeUnit.MILLISECONDS.convert(duration);
    }
}
