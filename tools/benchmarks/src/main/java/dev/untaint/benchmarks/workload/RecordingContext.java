package dev.untaint.benchmarks.workload;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.Operation;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.benchmarks.workload.SerialInterpreter.Call;
import dev.untaint.benchmarks.workload.SerialInterpreter.Trace;
import dev.untaint.json.JsonCodec;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.Operations;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepParameters;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.step.StepSink;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call of a {@link SerialInterpreter} on the calling thread, and records its steps. It supports what
 * Tamberlo uses: integers and strings, without delays, HTTP calls or randomness.
 */
final class RecordingContext extends TamberloContext {
    private final SerialInterpreter interpreter;
    private final Trace trace;
    private final Call call;
    private final RequestInfo request;
    private final String callPath;
    private final int depth;
    private final Service service;
    private final Map<String, Value> fields;
    private StepExecutor step;
    private byte @Nullable [] rootInput;
    private int callCount;

    RecordingContext(SerialInterpreter interpreter, Trace trace, Call call, String callPath, int depth) {
        this.interpreter = interpreter;
        this.trace = trace;
        this.call = call;
        this.callPath = callPath;
        this.depth = depth;
        request = call.request();
        service = interpreter.getService(call.service());
        fields = interpreter.getFields(call.service(), call.key());
        step = startStep();
    }

    @Nullable Object runHandler() {
        trace.calls.add(call);
        trace.depth = Math.max(trace.depth, depth);
        rootInput = callPath.isEmpty() ? JsonCodec.encode(call.input()) : null;
        try {
            return invokeHandler(Objects.requireNonNull(service.handlers().get(call.handler())), call.input());
        } finally {
            endStep(callPath.isEmpty() ? Outcome.OK : null);
        }
    }

    @Override
    public String key() {
        return call.key();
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
        Value value = step.get(field.name());
        trace.observations.add(value);
        return decode(field.type(), value);
    }

    @Override
    public FieldValues getAll() {
        Map<String, Value> snapshot = step.getAll();
        trace.observations.add(snapshot);
        return createFieldValues(snapshot, RecordingContext::toObject);
    }

    @Override
    public boolean atLeast(Field<Long> field, long threshold) {
        boolean result = step.atLeast(field.name(), threshold);
        trace.observations.add(result);
        return result;
    }

    @Override
    public <T> void set(Field<T> field, T value) {
        step.put(field.name(), encode(value));
    }

    @Override
    public void delete(Field<?> field) {
        step.put(field.name(), Value.ABSENT);
    }

    @Override
    public void add(Field<Long> field, long delta) {
        step.add(field.name(), delta);
    }

    @Override
    public <T, A> void apply(Field<T> field, Operation<T, A> operation, A argument) {
        step.apply(field.name(), operation.name(), encode(argument));
    }

    @Override
    public <I> String send(CommandRef<I, ?> target, String targetKey, I input, Duration delay) {
        RequestInfo child =
                request.createChild(step.send(target.service(), targetKey, target.name(), JsonCodec.encode(input), 0));
        trace.children.add(new Call(child, target.service(), target.name(), targetKey, input));
        return Ids.formatRequestId(child.id());
    }

    @Override
    public <P> String emit(EffectType<P> type, P payload, Duration delay) {
        Objects.requireNonNull(service.effects().get(type.name()), "the service does not declare the effect type");
        return Ids.formatEffectId(step.emit(type.name(), JsonCodec.encode(payload), 0));
    }

    @Override
    public ParallelCalls parallel() {
        return new SequentialCalls(this::runCall);
    }

    @Override
    @SuppressWarnings("NullAway") // A Void output is null.
    protected <O> O runCall(HandlerRef<?, O> target, String targetKey, @Nullable Object input) {
        endStep(null);
        String path = (callPath.isEmpty() ? "" : callPath + ".") + callCount++;
        trace.callers.add(call);
        Call callee = new Call(request, target.service(), target.name(), targetKey, input);
        return target.outputType().cast(new RecordingContext(interpreter, trace, callee, path, depth + 1).runHandler());
    }

    private void endStep(@Nullable Outcome outcome) {
        List<Op> ops = step.getOps();
        step = startStep();
        for (Op op : ops) {
            if (op instanceof Op.Write write) {
                SerialInterpreter.setField(fields, write.field(), write.after());
            }
        }
        if (ops.isEmpty() && rootInput == null && outcome == null) {
            return;
        }
        long timeMillis = Ids.getTimeMillis(request.id());
        long dueMillis = rootInput != null && request.parentId() != Ids.NONE ? timeMillis : 0;
        var record = new StreamRecord.Step(
                request,
                callPath,
                call.key(),
                call.handler(),
                timeMillis,
                0,
                List.copyOf(ops),
                rootInput,
                dueMillis,
                outcome);
        trace.steps.add(new SerialInterpreter.ServiceStep(call.service(), record));
        ops.clear();
        rootInput = null;
    }

    private StepExecutor startStep() {
        var key = new MapKey(interpreter, service, fields);
        return new StepExecutor(
                key,
                key,
                new StepParameters(Limits.DEFAULTS, key, StepParameters.Mode.COMMAND, 0, List.of(), false, 0));
    }

    /** What a step needs from its key and its service. All fields have the same version. */
    private record MapKey(SerialInterpreter interpreter, Service service, Map<String, Value> fields)
            implements KeyView, StepSink, Operations {
        @Override
        public Value getValue(String field) {
            return fields.getOrDefault(field, Value.ABSENT);
        }

        @Override
        public long getVersion(String field) {
            return 1;
        }

        @Override
        public NavigableMap<String, Value> getAll(Limits limits) {
            return new TreeMap<>(fields);
        }

        @Override
        public int countFields(long limit) {
            return fields.size();
        }

        @Override
        public long createId() {
            return interpreter.createId();
        }

        @Override
        public void onStepEnded(StepResult result) {
            throw new UnsupportedOperationException("the context ends its steps itself");
        }

        @Override
        public boolean hasOperation(String name) {
            return service.operations().containsKey(name);
        }

        @Override
        public Value applyOperation(String name, Value current, Value argument) {
            return evaluate(Objects.requireNonNull(service.operations().get(name)), current, argument);
        }
    }

    private static <T, A> Value evaluate(Operation<T, A> operation, Value current, Value argument) {
        return encode(operation
                .body()
                .apply(
                        decode(operation.valueType(), current),
                        Objects.requireNonNull(decode(operation.argumentType(), argument))));
    }

    private static Value encode(Object object) {
        return object instanceof Long number
                ? new Value.Int(number)
                : new Value.Bytes(((String) object).getBytes(StandardCharsets.UTF_8));
    }

    private static <T> @Nullable T decode(ValueType<T> type, Value value) {
        return type.javaType().cast(toObject(value));
    }

    private static @Nullable Object toObject(Value value) {
        return switch (value) {
            case Value.Absent _ -> null;
            case Value.Int(long number) -> number;
            case Value.Bytes(byte[] bytes) -> new String(bytes, StandardCharsets.UTF_8);
        };
    }
}
