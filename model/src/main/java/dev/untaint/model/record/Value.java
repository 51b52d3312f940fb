package dev.untaint.model.record;

import dev.untaint.model.codec.Tag;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The value of a field. Equality is by content. */
public sealed interface Value {
    Value ABSENT = new Absent();

    boolean isAtLeast(long threshold);

    /** Returns the sum, or null if the add does not apply. */
    @Nullable Value add(long delta);

    @Tag(0)
    record Absent() implements Value {
        @Override
        public boolean isAtLeast(long threshold) {
            return 0 >= threshold;
        }

        @Override
        public Value add(long delta) {
            return new Int(delta);
        }
    }

    @Tag(1)
    record Int(long value) implements Value {
        @Override
        public boolean isAtLeast(long threshold) {
            return value >= threshold;
        }

        @Override
        public @Nullable Value add(long delta) {
            long sum = value + delta;
            return ((value ^ sum) & (delta ^ sum)) < 0 ? null : new Int(sum);
        }
    }

    @Tag(2)
    record Bytes(byte[] value) implements Value {
        @Override
        public boolean isAtLeast(long threshold) {
            return false;
        }

        @Override
        public @Nullable Value add(long delta) {
            return null;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Bytes bytes && Arrays.equals(value, bytes.value);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(value);
        }

        @Override
        public String toString() {
            return '"' + new String(value, StandardCharsets.UTF_8) + '"';
        }
    }
}
