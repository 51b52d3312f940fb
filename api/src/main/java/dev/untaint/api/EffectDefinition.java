package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/**
 * An effect type as registered with a {@link Service}. It has a compensator, a reconciler, or neither.
 *
 * @param resultHandler gets the result of {@code handler} as a child request on the effect's key
 */
public record EffectDefinition<P>(
        EffectType<P> type,
        EffectFunction<P, ?> handler,
        @Nullable Compensator<P> compensator,
        @Nullable Reconciler<P> reconciler,
        @Nullable CommandRef<?, ?> resultHandler) {}
