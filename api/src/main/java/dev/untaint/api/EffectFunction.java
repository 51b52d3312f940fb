package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/** An {@link EffectHandler} that has a result, such as a provider's response. */
@FunctionalInterface
public interface EffectFunction<P, R> {
    /**
     * Executes one effect. It is called at least once per effect, and again after an exception. One call's result is
     * recorded.
     *
     * @param effectId the same on every attempt; use it as the idempotency key
     */
    @Nullable R execute(String effectId, P payload) throws Exception;
}
