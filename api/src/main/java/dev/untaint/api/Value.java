package dev.untaint.api;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The stored form of a field: a signed 64-bit integer or a byte string. An absent field is {@code null}. */
public sealed interface Value {
    /** Returns an integer value. */
    static Int64 of(long value) {
        return new Int64(value);
    }

    /** Returns the {@link Utf8 UTF-8} bytes of {@code text} as a value. */
    static Bytes of(String text) {
        return new Bytes(Utf8.encode(text));
    }

    /** A signed 64-bit integer. */
    record Int64(long value) implements Value {}

    /** A byte string, compared by content. The array is not copied, so it must not be modified afterwards. */
    record Bytes(byte[] value) implements Value {
        /** Decodes the bytes as UTF-8. */
        public String asString() {
            return Utf8.decode(value);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Bytes bytes && Arrays.equals(value, bytes.value);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(value);
        }

        @Override
        public String toString() {
            return "Bytes[" + HexFormat.of().formatHex(value) + "]";
        }
    }
}
