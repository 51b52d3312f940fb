package dev.untaint.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.untaint.api.Service;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.examples.tamberlo.Tamberlo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs Tamberlo's handlers one request at a time on maps, and records what each request observed. Child requests are
 * returned to the caller instead of being run.
 */
final class SerialInterpreter {
    private final Map<String, Service> services = new HashMap<>();
    private final Map<String, Map<String, Object>> keys = new HashMap<>();

    SerialInterpreter(int serviceCount) {
        new Tamberlo()
                .services(Map.of("service_count", Integer.toString(serviceCount)))
                .forEach(service -> services.put(service.name(), service));
    }

    record Call(
            String service,
            String handler,
            String key,
            @Nullable Object input) {
        static Call of(UserRequest request) {
            return new Call(Gateway.NAME, request.kind().getHandlerName(), request.user(), request.body());
        }
    }

    /** What one request did. */
    static final class Trace {
        final List<Object> observations = new ArrayList<>();
        final List<Call> calls = new ArrayList<>();
        final List<Call> children = new ArrayList<>();
        final List<Runnable> undoLog = new ArrayList<>();
        int depth;
        int stepCount;

        void rollBack() {
            undoLog.reversed().forEach(Runnable::run);
        }
    }

    Trace run(Call call) {
        var trace = new Trace();
        invoke(call, trace, 1);
        return trace;
    }

    @SuppressWarnings("unchecked")
    private @Nullable Object invoke(Call call, Trace trace, int depth) {
        trace.calls.add(call);
        trace.depth = Math.max(trace.depth, depth);
        var context = new Context(call, trace, depth);
        return switch ((HandlerDefinition<Object, Object>)
                services.get(call.service()).handlers().get(call.handler())) {
            case HandlerDefinition.Query<Object, Object> query ->
                query.handler().handle(context, call.input());
            case HandlerDefinition.Command<Object, Object> command ->
                command.handler().handle(context, call.input());
        };
    }

    private final class Context implements CommandContext {
        private final Call call;
        private final Trace trace;
        private final int depth;
        private final Map<String, Object> fields;
        private boolean stepHasOps;

        Context(Call call, Trace trace, int depth) {
            this.call = call;
            this.trace = trace;
            this.depth = depth;
            fields = keys.computeIfAbsent(call.service() + "/" + call.key(), key -> new TreeMap<>());
        }

        private void countOp() {
            trace.stepCount += stepHasOps ? 0 : 1;
            stepHasOps = true;
        }

        private <T> T observe(T value) {
            countOp();
            trace.observations.add(value);
            return value;
        }

        private <T> @Nullable T peek(Field<T> field) {
            return field.type().javaType().cast(fields.get(field.name()));
        }

        private <O> O callHandler(HandlerRef<?, O> handler, String key, @Nullable Object input) {
            stepHasOps = false;
            return handler.outputType()
                    .cast(invoke(new Call(handler.service(), handler.name(), key, input), trace, depth + 1));
        }

        @Override
        public <T> @Nullable T get(Field<T> field) {
            return observe(peek(field));
        }

        @Override
        public FieldValues getAll() {
            Map<String, Object> snapshot = observe(new TreeMap<>(fields));
            return new FieldValues() {
                @Override
                public List<String> names() {
                    return List.copyOf(snapshot.keySet());
                }

                @Override
                public <T> @Nullable T get(Field<T> field) {
                    return field.type().javaType().cast(snapshot.get(field.name()));
                }
            };
        }

        @Override
        public boolean atLeast(Field<Long> field, long threshold) {
            return observe(Objects.requireNonNullElse(peek(field), 0L) >= threshold);
        }

        @Override
        public <T> void set(Field<T> field, T value) {
            countOp();
            Object previous = fields.put(field.name(), value);
            trace.undoLog.add(() -> fields.compute(field.name(), (name, current) -> previous));
        }

        @Override
        public void add(Field<Long> field, long delta) {
            set(field, Objects.requireNonNullElse(peek(field), 0L) + delta);
        }

        @Override
        public <T, A> void apply(Field<T> field, Operation<T, A> operation, A argument) {
            set(field, operation.body().apply(peek(field), argument));
        }

        @Override
        public <I, O> O call(CommandRef<I, O> handler, String key, I input) {
            return callHandler(handler, key, input);
        }

        @Override
        public <I, O> O call(QueryRef<I, O> handler, String key, I input) {
            return callHandler(handler, key, input);
        }

        @Override
        public <O> O call(QueryRef<Void, O> handler, String key) {
            return callHandler(handler, key, null);
        }

        @Override
        public ParallelCalls parallel() {
            return new SequentialCalls(this::callHandler);
        }

        @Override
        public <I> String send(CommandRef<I, ?> handler, String key, I input, Duration delay) {
            countOp();
            trace.children.add(new Call(handler.service(), handler.name(), key, input));
            return "child";
        }

        @Override
        public <P> String emit(EffectType<P> type, P payload, Duration delay) {
            countOp();
            assertThat(services.get(call.service()).effects()).containsKey(type.name());
            return "effect";
        }

        @Override
        public String key() {
            return call.key();
        }

        @Override
        public Instant now() {
            return Instant.EPOCH;
        }

        @Override
        public String principal() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String requestId() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void delete(Field<?> field) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> T callOverHttp(HttpCall<T> call) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void sleep(Duration duration) {
            throw new UnsupportedOperationException();
        }
    }
}
