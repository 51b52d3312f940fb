package dev.untaint.api;

/**
 * A named, typed field of a key. Taint is tracked per field, so data that changes independently belongs in separate
 * fields. Creating one is cheap: names may be computed, as in {@code Field.int64("stock/" + size)}.
 */
public record Field<T>(String name, ValueType<T> type) {
    /** Returns an integer field, which supports {@code add} and {@code atLeast}. */
    public static Field<Long> int64(String name) {
        return new Field<>(name, ValueType.INT64);
    }

    /** Returns a field that holds a UTF-8 string. */
    public static Field<String> string(String name) {
        return new Field<>(name, ValueType.STRING);
    }

    /** Returns a field that holds a byte string. */
    public static Field<byte[]> bytes(String name) {
        return new Field<>(name, ValueType.BYTES);
    }

    /** Returns a field that holds an object as JSON. */
    public static <T> Field<T> json(String name, Class<T> javaType) {
        return new Field<>(name, ValueType.json(javaType));
    }

    /** Returns a field that holds an integer or a byte string, without conversion. */
    public static Field<Value> untyped(String name) {
        return new Field<>(name, ValueType.UNTYPED);
    }
}
