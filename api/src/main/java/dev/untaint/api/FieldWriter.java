package dev.untaint.api;

/** Writes the fields of one key. */
public interface FieldWriter {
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
}
