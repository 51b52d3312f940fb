package dev.untaint.api;

/** How objects of type {@code T} map to a stored {@link Value}. */
public final class ValueType<T> {
    /** A signed 64-bit integer. */
    public static final ValueType<Long> INT64 = new ValueType<>(Encoding.INT64, Long.class);
    /** A string, stored as UTF-8. */
    public static final ValueType<String> STRING = new ValueType<>(Encoding.STRING, String.class);
    /** A byte string. */
    public static final ValueType<byte[]> BYTES = new ValueType<>(Encoding.BYTES, byte[].class);
    /** Whatever is stored, without conversion. */
    public static final ValueType<Value> UNTYPED = new ValueType<>(Encoding.UNTYPED, Value.class);

    private final Encoding encoding;
    private final Class<T> javaType;

    private ValueType(Encoding encoding, Class<T> javaType) {
        this.encoding = encoding;
        this.javaType = javaType;
    }

    /** Returns the type of objects stored as JSON. Sets and maps are stored in sorted order. */
    public static <T> ValueType<T> json(Class<T> javaType) {
        return new ValueType<>(Encoding.JSON, javaType);
    }

    /** Returns the stored encoding. */
    public Encoding encoding() {
        return encoding;
    }

    /** Returns the class of the decoded objects. */
    public Class<T> javaType() {
        return javaType;
    }

    /** The stored encodings. */
    public enum Encoding {
        INT64,
        STRING,
        BYTES,
        JSON,
        UNTYPED
    }
}
