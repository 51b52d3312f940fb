package dev.untaint.api;

import java.time.Duration;

/**
 * The context of a command handler. A step's writes, sends and emits commit together when the step ends, and are
 * discarded if the handler throws before that. Earlier steps stay committed.
 */
public interface CommandContext extends QueryContext, FieldWriter, RequestSender {
    /**
     * Ends the step, runs a command handler on {@code key} at most once, as part of this request, and returns its
     * output.
     *
     * @throws UntaintException if the call fails; it may have committed some of its steps
     */
    <I, O> O call(CommandRef<I, O> handler, String key, I input);

    @Override
    ParallelCalls parallel();

    /**
     * Records an effect on the outside world and returns its effect id. It is executed at least once, no earlier than
     * {@code delay} from now, unless a repair cancels it first. {@code type} must be registered with this service.
     */
    <P> String emit(EffectType<P> type, P payload, Duration delay);

    /** Records an effect without delay. */
    default <P> String emit(EffectType<P> type, P payload) {
        return emit(type, payload, Duration.ZERO);
    }
}
