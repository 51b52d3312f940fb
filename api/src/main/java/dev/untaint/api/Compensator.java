package dev.untaint.api;

/** Reverses an executed effect whose request was undone. It runs on a virtual thread of its own and may block. */
@FunctionalInterface
public interface Compensator<P> {
    /**
     * Reverses one effect. It may be called more than once. If it keeps throwing, the repair reports the effect as
     * {@code compensation_failed}.
     *
     * @param effectId the id under which the effect was executed
     */
    void compensate(String effectId, P payload) throws Exception;
}
