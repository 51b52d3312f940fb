package dev.untaint.benchmarks.generation;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.Operation;
import dev.untaint.api.ParallelCalls;
import dev.untaint.benchmarks.workload.CallCollector;
import dev.untaint.benchmarks.workload.TamberloContext;
import dev.untaint.json.StoredJson;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one call of an {@link Execution} on the calling thread. It supports what Tamberlo uses: integers and strings,
 * without deletions, delays, HTTP calls or randomness. Most calls are on other machines' shards, and encode nothing.
 */
final class GeneratorContext extends TamberloContext {
    private static final FieldColumn NO_FIELD = new FieldColumn("", false);

    final Execution execution;
    final RequestInfo request;
    final @Nullable GeneratorContext caller;
    final OutgoingCall<?> call;

    /** The calls that this one and its callees have made before the current step. */
    int subtreeCallCount;

    /** Whether this call or a callee has written, sent or emitted. */
    boolean hasOutputs;

    private final int callIndex;
    private final ServiceState service;
    private final KeySpace fields;
    private final int keyNumber;

    /** Null if the shard's records are not needed. */
    private final @Nullable CallRecorder recorder;

    private int callCount;

    GeneratorContext(
            Execution execution, RequestInfo request, @Nullable GeneratorContext caller, OutgoingCall<?> call) {
        this.execution = execution;
        this.request = request;
        this.caller = caller;
        this.call = call;
        service = execution.getService(call.target.service());
        callIndex = caller == null ? 0 : caller.callCount++;
        fields = service.getKeySpace(call.key);
        boolean recorded = service.isRecorded(call.key);
        boolean stored = (recorded || service.affectsOtherKeys(call.key)) && !KeySpace.isWrittenOnce(call.key);
        keyNumber = stored ? KeySpace.parseNumber(call.key) : Access.NOT_STORED;
        recorder = recorded ? new CallRecorder(this) : null;
    }

    /** Gives {@link #call} its result. */
    void runHandler() {
        try {
            call.output = invokeHandler(service.getHandler(call.target.name()), call.input);
        } catch (HandlerFailedException failure) {
            call.failure = failure; // A listing is sold out. As in a cluster, the steps so far stay.
        }
        if (recorder != null) {
            recorder.finish();
        }
        execution.countStep();
    }

    int getShardId() {
        return service.getShardId(call.key);
    }

    @Override
    public String key() {
        return call.key;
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
        return createFieldValues(values, value -> value);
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
        if (recorder != null) {
            access.fixedOp = new Op.Apply(
                    field.name(),
                    Access.encode(before),
                    operation.name(),
                    Access.encode(argument),
                    Access.encode(after),
                    true);
        }
        addAccess(access);
    }

    @Override
    public <I> String send(CommandRef<I, ?> target, String targetKey, I input, Duration delay) {
        int shardId = getShardId();
        RequestInfo child = request.createChild(execution.createId(shardId));
        var root = new OutgoingCall<>(target, targetKey, input);
        addOp(() -> new Op.Send(child.id(), target.service(), targetKey, target.name(), root.encodeInput(), 0));
        hasOutputs = true;
        execution.addChild(() -> {
            new GeneratorContext(execution, child, null, root).runHandler();
            if (recorder != null) {
                execution.drafts.add(
                        new Draft.Complete(shardId, new StreamRecord.SendCompleted(child.id(), root.getOutcome())));
            }
        });
        return Ids.formatRequestId(child.id());
    }

    @Override
    public <P> String emit(EffectType<P> type, P payload, Duration delay) {
        long effectId = execution.createId(getShardId());
        addOp(() -> new Op.Emit(effectId, type.name(), StoredJson.encode(payload, type.payloadType()), 0));
        hasOutputs = true;
        return Ids.formatEffectId(effectId);
    }

    @Override
    public ParallelCalls parallel() {
        return new PendingCalls();
    }

    @Override
    public void delete(Field<?> field) {
        throw new UnsupportedOperationException("Tamberlo does not call delete");
    }

    @Override
    protected <O> O runCall(HandlerRef<?, O> target, String targetKey, @Nullable Object input) {
        var outgoing = new OutgoingCall<>(target, targetKey, input);
        runCalls(List.of(outgoing));
        return outgoing.get();
    }

    private void runCalls(List<OutgoingCall<?>> calls) {
        if (recorder != null) {
            recorder.suspend(calls);
        }
        execution.countStep();
        for (int index = 0; index < calls.size(); index++) {
            var callee = new GeneratorContext(execution, request, this, calls.get(index));
            callee.runHandler();
            subtreeCallCount += 1 + callee.subtreeCallCount;
            hasOutputs |= callee.hasOutputs;
        }
        if (recorder != null) {
            recorder.resume(calls);
        }
    }

    String getCallPath() {
        if (caller == null) {
            return "";
        }
        return caller.caller == null ? Integer.toString(callIndex) : caller.getCallPath() + "." + callIndex;
    }

    private Access createAccess(Access.Kind kind, Field<?> field) {
        hasOutputs |= kind != Access.Kind.GET && kind != Access.Kind.AT_LEAST;
        return new Access(kind, fields.getColumn(field), keyNumber);
    }

    private void addAccess(Access access) {
        if (keyNumber != Access.NOT_STORED) {
            execution.addAccess(access);
        }
        if (recorder != null) {
            recorder.addAccess(access);
        }
    }

    private void addOp(Supplier<Op> op) {
        if (recorder != null) {
            var access = new Access(Access.Kind.OTHER, NO_FIELD, Access.NOT_STORED);
            access.fixedOp = op.get();
            recorder.addAccess(access);
        }
    }

    /** Parallel calls run one after another. */
    private final class PendingCalls extends CallCollector {
        private final List<OutgoingCall<?>> calls = new ArrayList<>();

        @Override
        public void join() {
            runCalls(calls);
            calls.forEach(OutgoingCall::get);
            calls.clear();
        }

        @Override
        protected <O> CallResult<O> addCall(HandlerRef<?, O> target, String key, @Nullable Object input) {
            var outgoing = new OutgoingCall<>(target, key, input);
            calls.add(outgoing);
            return outgoing;
        }
    }
}
