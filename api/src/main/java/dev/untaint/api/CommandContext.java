package dev.untaint.api;

import java.time.Duration;

/**
 * The context of a command handler. A step's writes, sends and emits commit together when the step ends, and are
 * discarded if the handler throws before that. Earlier steps stay committed.
 */
public interface CommandContext extends QueryContext {
    /** Sets {@code field} without observing it. */
    <T> void set(Field<T> field, T value);

    /** Makes {@code field} absent without observing it. */
    void delete(Field<?> field);

    /**
     * Adds {@code delta} to {@code field} without observing its value; an absent field counts as 0.
     *
     * @throws UntaintException if the field is not an integer or the sum overflows, which fails the call
     */
    void add(Field<Long> field, long delta);

    /** Applies an {@code operation} that is registered with this service, without observing {@code field}. */
    <T, A> void apply(Field<T> field, Operation<T, A> operation, A argument);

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
     * Starts a child request exactly once, no earlier than {@code delay} from now, and returns its request id. The
     * child is undone with this request, but its taint never flows back.
     */
    <I> String send(CommandRef<I, ?> handler, String key, I input, Duration delay);

    /** Starts a child request without delay. */
    default <I> String send(CommandRef<I, ?> handler, String key, I input) {
        return send(handler, key, input, Duration.ZERO);
    }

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
