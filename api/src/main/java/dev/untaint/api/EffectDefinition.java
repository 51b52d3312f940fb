package dev.untaint.api;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An effect type as registered with a {@link Service}. Without a compensator its effects are irreversible. */
public record EffectDefinition<P>(
        EffectType<P> type,
        Action<P> handler,
        @Nullable Compensator<P> compensator,
        @Nullable Reconciler<P> reconciler) {
    /** An {@link EffectHandler} or a {@link CausalEffectHandler}. Only the latter has {@code cause} signed. */
    @FunctionalInterface
    public interface Action<P> {
        void execute(String effectId, P payload, Supplier<String> cause) throws Exception;
    }
}
