package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/**
 * A service-defined change to a field that observes nothing, such as appending to a list or keeping a maximum.
 *
 * <p>A repair replays the surviving operations on the last clean value, so applying one never taints a request. The
 * function must be deterministic and total, and must stay registered under the same name for as long as history is
 * retained.
 *
 * @param <T> the type of the field
 * @param <A> the type of the argument
 */
public record Operation<T, A>(String name, ValueType<T> valueType, ValueType<A> argumentType, Body<T, A> body) {
    /** The function of an operation. */
    @FunctionalInterface
    public interface Body<T, A> {
        /** Returns the field's new value; {@code current} is null if the field is absent. */
        T apply(@Nullable T current, A argument);
    }
}
