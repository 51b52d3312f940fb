package dev.untaint.benchmarks.verification;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.Operation;
import dev.untaint.api.UntaintException;
import dev.untaint.benchmarks.workload.TamberloContext;
import dev.untaint.json.JsonCodec;
import dev.untaint.json.StoredJson;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.CallSite;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.StepAccess;
import dev.untaint.oracle.replay.StepEnd;
import dev.untaint.oracle.replay.Target;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a handler of the SDK step by step for the oracle, without a thread of its own: each step runs it from its start,
 * and the earlier steps get the results that they got before. It supports what Tamberlo uses. One thread uses it.
 */
final class RestartingHandler<T> extends TamberloContext implements Handler {
    /** Unwinds the handler at the end of the present step. */
    private static final class StepEndedError extends Error {
        private static final long serialVersionUID = 1;

        StepEndedError() {
            super(null, null, false, false);
        }
    }

    private final HandlerDefinition<T, ?> definition;
    private final CallSite site;
    private final @Nullable T handlerInput;
    private final List<Object> readResults = new ArrayList<>();
    private final List<List<Reply>> repliesByWait = new ArrayList<>();
    private @Nullable StepEnd lastWait;
    private @Nullable StepAccess step;
    private int readIndex;
    private int waitIndex;

    RestartingHandler(HandlerDefinition<T, ?> definition, CallSite site, Value.Bytes input) {
        this.definition = definition;
        this.site = site;
        handlerInput = JsonCodec.decode(input.bytes(), definition.ref().inputType());
    }

    @Override
    public StepEnd runStep(StepAccess access) {
        if (lastWait != null) {
            repliesByWait.add(access.getReplies());
        }
        step = access;
        readIndex = 0;
        waitIndex = 0;
        try {
            Object output = invokeHandler(definition, handlerInput);
            return new Reply(Reply.Status.OK, new Value.Bytes(JsonCodec.encode(output)));
        } catch (StepEndedError _) {
            return Objects.requireNonNull(lastWait);
        } catch (UntaintException e) {
            Reply.Status status = e.code() == ErrorCode.UNAVAILABLE
                    ? Reply.Status.INTERRUPTED
                    : Reply.Status.valueOf(e.code().name());
            return Reply.ofFailure(status, String.valueOf(e.getMessage()));
        }
    }

    @Override
    public String key() {
        return site.target().key().name();
    }

    @Override
    public String principal() {
        return site.request().principal();
    }

    @Override
    public String requestId() {
        return RequestIds.format(site.request().id());
    }

    @Override
    public Instant now() {
        return Instant.ofEpochMilli(runRead(StepAccess::getTimeMillis));
    }

    @Override
    public <V> @Nullable V get(Field<V> field) {
        return decodeValue(field, runRead(access -> access.get(field.name())));
    }

    @Override
    public FieldValues getAll() {
        Map<String, Value> values = runRead(StepAccess::getAll);
        return createFieldValues(values, RestartingHandler::toObject);
    }

    @Override
    public boolean atLeast(Field<Long> field, long threshold) {
        return runRead(access -> access.atLeast(field.name(), threshold));
    }

    @Override
    public <V> void set(Field<V> field, V value) {
        runWrite(access -> access.write(new Action.Put(field.name(), encodeValue(value))));
    }

    @Override
    public void delete(Field<?> field) {
        runWrite(access -> access.write(new Action.Put(field.name(), Value.ABSENT)));
    }

    @Override
    public void add(Field<Long> field, long delta) {
        runWrite(access -> access.write(new Action.Add(field.name(), delta)));
    }

    @Override
    public <V, A> void apply(Field<V> field, Operation<V, A> operation, A argument) {
        runWrite(access -> access.write(new Action.Apply(field.name(), operation.name(), encodeValue(argument))));
    }

    @Override
    public <I> String send(CommandRef<I, ?> handler, String key, I input, Duration delay) {
        runWrite(access -> access.send(
                Target.of(handler.service(), key, handler.name()),
                encodeJson(input, handler.inputType()),
                delay.toMillis()));
        return "";
    }

    @Override
    public <P> String emit(EffectType<P> type, P payload, Duration delay) {
        runWrite(access -> access.emit(type.name(), encodeJson(payload, type.payloadType()), delay.toMillis()));
        return "";
    }

    @Override
    public OracleCalls parallel() {
        return new OracleCalls(this::awaitReplies);
    }

    @Override
    public void sleep(Duration duration) {
        awaitEnd(() -> new StepEnd.Sleep(duration.toMillis()));
    }

    private boolean isInPresentStep() {
        return waitIndex == repliesByWait.size();
    }

    @SuppressWarnings("unchecked") // A deterministic handler repeats its reads.
    private <R> R runRead(Function<StepAccess, R> read) {
        if (isInPresentStep()) {
            readResults.add(read.apply(Objects.requireNonNull(step)));
        }
        return (R) readResults.get(readIndex++);
    }

    private void runWrite(Consumer<StepAccess> write) {
        if (isInPresentStep()) {
            write.accept(Objects.requireNonNull(step));
        }
    }

    @Override
    protected <O> O runCall(HandlerRef<?, O> handler, String key, @Nullable Object input) {
        OracleCalls calls = parallel();
        CallResult<O> result = calls.addCall(handler, key, input);
        calls.join();
        return result.get();
    }

    private List<Reply> awaitReplies(Supplier<List<StepEnd.OutgoingCall>> calls) {
        return awaitEnd(() -> new StepEnd.Wait(calls.get()));
    }

    private List<Reply> awaitEnd(Supplier<StepEnd> end) {
        if (isInPresentStep()) {
            lastWait = end.get();
            throw new StepEndedError();
        }
        return repliesByWait.get(waitIndex++);
    }

    static Value.Bytes encodeJson(@Nullable Object object, Class<?> type) {
        return new Value.Bytes(StoredJson.encode(object, type));
    }

    private static Value encodeValue(Object object) {
        return object instanceof Long number ? Value.of(number) : Value.of((String) object);
    }

    private static <V> @Nullable V decodeValue(Field<V> field, Value value) {
        return field.type().javaType().cast(toObject(value));
    }

    private static @Nullable Object toObject(Value value) {
        return switch (value) {
            case Value.Absent _ -> null;
            case Value.Int(long number) -> number;
            case Value.Bytes(byte[] bytes) -> new String(bytes, StandardCharsets.UTF_8);
        };
    }
}
