package dev.untaint.api;

/** Like an {@link EffectHandler}, for effects whose receiver may call a service in turn. */
@FunctionalInterface
public interface CausalEffectHandler<P> {
    /**
     * Executes one effect. It is called at least once per effect, and again after an exception.
     *
     * @param effectId the same on every attempt; use it as the idempotency key
     * @param cause a token for the header {@code Untaint-Cause}. A command that carries it is undone with the effect.
     */
    void execute(String effectId, P payload, String cause) throws Exception;
}
