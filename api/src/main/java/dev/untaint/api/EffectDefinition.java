package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/** An effect type as registered with a {@link Service}. Without a compensator its effects are irreversible. */
public record EffectDefinition<P>(
        EffectType<P> type,
        EffectHandler<P> handler,
        @Nullable Compensator<P> compensator,
        @Nullable Reconciler<P> reconciler) {}
