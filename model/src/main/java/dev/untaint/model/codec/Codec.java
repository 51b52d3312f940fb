package dev.untaint.model.codec;

/** Encodes and decodes one type. Implementations are thread-safe. */
public interface Codec<T> {
    void write(ByteWriter writer, T value);

    T read(ByteReader reader);

    default byte[] encode(T value) {
        ByteWriter writer = new ByteWriter();
        write(writer, value);
        return writer.toByteArray();
    }

    /** Decodes all of {@code bytes}, or throws {@link MalformedDataException}. */
    default T decode(byte[] bytes) {
        return decode(bytes, Integer.MAX_VALUE);
    }

    /** Like {@link #decode(byte[])}, for a value with at most {@code maxElementCount} elements in all its lists. */
    default T decode(byte[] bytes, int maxElementCount) {
        ByteReader reader = new ByteReader(bytes);
        reader.limitElements(maxElementCount);
        T value = read(reader);
        reader.requireEnd();
        return value;
    }
}
