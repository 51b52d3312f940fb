package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/** Typed read access to the fields of one key. */
public interface FieldReader {
    /**
     * Returns the value of {@code field}, or null if it is absent.
     *
     * @throws UntaintException if the stored value is not of the field's type
     */
    <T> @Nullable T get(Field<T> field);

    /** Returns the value of {@code field}, or {@code defaultValue} if it is absent. */
    default <T> T getOrDefault(Field<T> field, T defaultValue) {
        T value = get(field);
        return value == null ? defaultValue : value;
    }
}
