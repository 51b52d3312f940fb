package dev.untaint.oracle;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The value of a field. */
public sealed interface Value {
    Value ABSENT = new Absent();

    static Value of(long number) {
        return new Int(number);
    }

    static Value of(String text) {
        return new Bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** The caller must not modify {@code bytes} afterwards. */
    static Value of(byte[] bytes) {
        return new Bytes(bytes);
    }

    /** The field does not exist. */
    record Absent() implements Value {
        @Override
        public String toString() {
            return "absent";
        }
    }

    /** A signed 64-bit integer. */
    record Int(long number) implements Value {
        @Override
        public String toString() {
            return Long.toString(number);
        }
    }

    /** A byte string, compared by content. */
    @SuppressWarnings("ArrayRecordComponent")
    record Bytes(byte[] bytes) implements Value {
        @Override
        public boolean equals(Object other) {
            return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }

        @Override
        public String toString() {
            return '"' + new String(bytes, StandardCharsets.UTF_8) + '"';
        }
    }
}
