package dev.untaint.api;

/** Executes effects of one type. It runs on a virtual thread of its own and may block. */
@FunctionalInterface
public interface EffectHandler<P> {
    /**
     * Executes one effect. It is called at least once per effect, and again after an exception.
     *
     * @param effectId the same on every attempt; use it as the idempotency key
     */
    void execute(String effectId, P payload) throws Exception;
}
