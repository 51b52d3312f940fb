package dev.untaint.benchmarks.generation;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.HttpCall;
import dev.untaint.api.Operation;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.QueryRef;
import dev.untaint.benchmarks.workload.SequentialCalls;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.runtime.json.JsonCodec;
import dev.untaint.runtime.json.StoredJson;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call of an {@link Execution} on the calling thread. It supports what Tamberlo uses: integers and strings,
 * without deletions, delays, HTTP calls or randomness. Most calls are on other machines' shards, and encode nothing.
 */
final class GeneratorContext implements CommandContext {
    private static final FieldColumn NO_FIELD = new FieldColumn("", false);

    private final Execution execution;
    private final RequestInfo request;
    private final @Nullable GeneratorContext caller;
    private final int callIndex;
    private final ServiceState service;
    private final String handler;
    private final String key;
    private final KeySpace fields;
    private final int keyNumber;

    /** The accesses of the current step, or null if the shard's records are not needed. */
    private @Nullable List<Access> stepAccesses;

    private byte @Nullable [] unrecordedInput;
    private int callCount;

    GeneratorContext(
            Execution execution,
            RequestInfo request,
            @Nullable GeneratorContext caller,
            ServiceState service,
            String handler,
            String key) {
        this.execution = execution;
        this.request = request;
        this.caller = caller;
        this.service = service;
        this.handler = handler;
        this.key = key;
        callIndex = caller == null ? 0 : caller.callCount++;
        fields = service.getKeySpace(key);
        stepAccesses = service.isRecorded(key) ? new ArrayList<>() : null;
        boolean stored = (stepAccesses != null || service.affectsOtherKeys(key)) && !KeySpace.isWrittenOnce(key);
        keyNumber = stored ? KeySpace.parseNumber(key) : Access.NOT_STORED;
    }

    @Nullable Object runHandler(@Nullable Object input) {
        if (stepAccesses != null && caller == null) {
            unrecordedInput = JsonCodec.encode(input);
        }
        Outcome outcome = Outcome.HANDLER_FAILED;
        try {
            Object output = invoke(service.getHandler(handler), input);
            outcome = Outcome.OK;
            return output;
        } finally {
            endStep(caller == null ? outcome : null);
        }
    }

    @Override
    public String key() {
        return key;
    }

    @Override
    public String principal() {
        return request.principal();
    }

    @Override
    public String requestId() {
        return Ids.formatRequestId(request.id());
    }

    @Override
    public Instant now() {
        return Instant.ofEpochMilli(Ids.getTimeMillis(request.id()));
    }

    @Override
    public <T> @Nullable T get(Field<T> field) {
        Access access = createAccess(Access.Kind.GET, field);
        addAccess(access);
        return field.type().javaType().cast(access.getValue());
    }

    @Override
    public FieldValues getAll() {
        execution.abandonSpeculation();
        addOp(Op.GetAll::new);
        Map<String, Object> values = new TreeMap<>();
        for (FieldColumn column : fields.getColumns()) {
            values.compute(column.name, (_, _) -> new Access(Access.Kind.GET, column, keyNumber).getValue());
        }
        return new FieldValues() {
            @Override
            public List<String> names() {
                return List.copyOf(values.keySet());
            }

            @Override
            public <T> @Nullable T get(Field<T> field) {
                return field.type().javaType().cast(values.get(field.name()));
            }
        };
    }

    @Override
    public boolean atLeast(Field<Long> field, long threshold) {
        Access access = createAccess(Access.Kind.AT_LEAST, field);
        access.operand = threshold;
        addAccess(access);
        return access.isAtLeastOperand();
    }

    @Override
    public <T> void set(Field<T> field, T value) {
        Access access = createAccess(Access.Kind.PUT, field);
        if (value instanceof Long integer) {
            access.operand = integer;
        } else {
            access.text = (String) value;
        }
        addAccess(access);
    }

    @Override
    public void add(Field<Long> field, long delta) {
        Access access = createAccess(Access.Kind.ADD, field);
        access.operand = delta;
        addAccess(access);
    }

    @Override
    public <T, A> void apply(Field<T> field, Operation<T, A> operation, A argument) {
        Access access = createAccess(Access.Kind.APPLY, field);
        T before = field.type().javaType().cast(access.getValue());
        T after = operation.body().apply(before, argument);
        access.operand = (Long) Objects.requireNonNull(after);
        if (stepAccesses != null) {
            access.fixedOp = new Op.Apply(
                    field.name(),
                    Access.encode(before),
                    operation.name(),
                    Access.encode(argument),
                    Access.encode(after));
        }
        addAccess(access);
    }

    @Override
    public <I> String send(CommandRef<I, ?> target, String targetKey, I input, Duration delay) {
        int shardId = service.getShardId(key);
        RequestInfo child = request.createChild(execution.createId(shardId));
        addOp(() -> new Op.Send(
                child.id(),
                target.service(),
                targetKey,
                target.name(),
                StoredJson.encode(input, target.inputType()),
                0));
        execution.addChild(() -> {
            Outcome outcome = execution.runRequest(child, target.service(), target.name(), targetKey, input);
            if (stepAccesses != null) {
                execution.drafts.add(new Draft.Complete(shardId, new StreamRecord.SendCompleted(child.id(), outcome)));
            }
        });
        return Ids.formatRequestId(child.id());
    }

    @Override
    public <P> String emit(EffectType<P> type, P payload, Duration delay) {
        long effectId = execution.createId(service.getShardId(key));
        addOp(() -> new Op.Emit(effectId, type.name(), StoredJson.encode(payload, type.payloadType()), 0));
        return Ids.formatEffectId(effectId);
    }

    @Override
    public <I, O> O call(QueryRef<I, O> target, String targetKey, I input) {
        return runCall(target, targetKey, input);
    }

    @Override
    public <O> O call(QueryRef<Void, O> target, String targetKey) {
        return runCall(target, targetKey, null);
    }

    @Override
    public <I, O> O call(CommandRef<I, O> target, String targetKey, I input) {
        return runCall(target, targetKey, input);
    }

    @Override
    public ParallelCalls parallel() {
        return new SequentialCalls(this::runCall);
    }

    @Override
    public void delete(Field<?> field) {
        throw new UnsupportedOperationException("Tamberlo does not call delete");
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException("Tamberlo does not call random");
    }

    @Override
    public <T> T callOverHttp(HttpCall<T> call) {
        throw new UnsupportedOperationException("Tamberlo does not call callOverHttp");
    }

    @Override
    public void sleep(Duration duration) {
        throw new UnsupportedOperationException("Tamberlo does not call sleep");
    }

    @SuppressWarnings("NullAway") // A Void input is null.
    private <I> @Nullable Object invoke(HandlerDefinition<I, ?> definition, @Nullable Object input) {
        I typedInput = definition.ref().inputType().cast(input);
        return definition instanceof HandlerDefinition.Query<I, ?> query
                ? query.handler().handle(this, typedInput)
                : ((HandlerDefinition.Command<I, ?>) definition).handler().handle(this, typedInput);
    }

    @SuppressWarnings("NullAway") // A Void output is null.
    private <O> O runCall(HandlerRef<?, O> target, String targetKey, @Nullable Object input) {
        endStep(null);
        var callee = new GeneratorContext(
                execution, request, this, execution.getService(target.service()), target.name(), targetKey);
        return target.outputType().cast(callee.runHandler(input));
    }

    private void endStep(@Nullable Outcome outcome) {
        if (stepAccesses == null || (stepAccesses.isEmpty() && unrecordedInput == null && outcome == null)) {
            return;
        }
        execution.drafts.add(new Draft.Step(
                service.getShardId(key), request, getCallPath(), key, handler, stepAccesses, unrecordedInput, outcome));
        stepAccesses = new ArrayList<>();
        unrecordedInput = null;
    }

    private String getCallPath() {
        if (caller == null) {
            return "";
        }
        return caller.caller == null ? Integer.toString(callIndex) : caller.getCallPath() + "." + callIndex;
    }

    private Access createAccess(Access.Kind kind, Field<?> field) {
        return new Access(kind, fields.getColumn(field), keyNumber);
    }

    private void addAccess(Access access) {
        if (keyNumber != Access.NOT_STORED) {
            execution.addAccess(access);
        }
        if (stepAccesses != null) {
            stepAccesses.add(access);
        }
    }

    private void addOp(Supplier<Op> op) {
        if (stepAccesses != null) {
            var access = new Access(Access.Kind.OTHER, NO_FIELD, Access.NOT_STORED);
            access.fixedOp = op.get();
            stepAccesses.add(access);
        }
    }
}
