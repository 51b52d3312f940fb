package dev.untaint.benchmarks.workload;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.ExternalService;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.HttpCall;
import dev.untaint.api.QueryRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The common part of the contexts that run Tamberlo without a cluster. It refuses what Tamberlo never calls. */
public abstract class TamberloContext implements CommandContext {
    /** Ends the step, and returns the callee's output. */
    protected abstract <O> O runCall(HandlerRef<?, O> target, String targetKey, @Nullable Object input);

    @Override
    public final <I, O> O call(QueryRef<I, O> target, String targetKey, I input) {
        return runCall(target, targetKey, input);
    }

    @Override
    public final <O> O call(QueryRef<Void, O> target, String targetKey) {
        return runCall(target, targetKey, null);
    }

    @Override
    public final <I, O> O call(CommandRef<I, O> target, String targetKey, I input) {
        return runCall(target, targetKey, input);
    }

    @Override
    public final RandomGenerator random() {
        throw new UnsupportedOperationException("Tamberlo does not call random");
    }

    @Override
    public final <T> T callOverHttp(HttpCall<T> httpCall) {
        throw new UnsupportedOperationException("Tamberlo does not call callOverHttp");
    }

    @Override
    public final <Q, R> R callExternal(ExternalService<Q, R> external, Q externalRequest) {
        throw new UnsupportedOperationException("Tamberlo does not call callExternal");
    }

    @Override
    public void sleep(Duration duration) {
        throw new UnsupportedOperationException("Tamberlo does not call sleep");
    }

    @SuppressWarnings("NullAway") // A Void input is null.
    protected final <I> @Nullable Object invokeHandler(HandlerDefinition<I, ?> definition, @Nullable Object input) {
        I typedInput = definition.ref().inputType().cast(input);
        return definition instanceof HandlerDefinition.Query<I, ?> query
                ? query.handler().handle(this, typedInput)
                : ((HandlerDefinition.Command<I, ?>) definition).handler().handle(this, typedInput);
    }

    /** Returns the result of {@link #getAll}. {@code decoder} gives a value as a {@code Long} or a {@code String}. */
    protected static <V> FieldValues createFieldValues(Map<String, V> values, Function<V, @Nullable Object> decoder) {
        return new FieldValues() {
            @Override
            public List<String> names() {
                return List.copyOf(values.keySet());
            }

            @Override
            public <T> @Nullable T get(Field<T> field) {
                V value = values.get(field.name());
                return value == null ? null : field.type().javaType().cast(decoder.apply(value));
            }
        };
    }
}
