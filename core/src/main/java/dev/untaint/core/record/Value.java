package dev.untaint.core.record;

import dev.untaint.core.codec.Tag;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The value of a field. Equality is by content. */
public sealed interface Value {
    Value ABSENT = new Absent();

    @Tag(0)
    record Absent() implements Value {}

    @Tag(1)
    record Int(long value) implements Value {}

    @Tag(2)
    record Bytes(byte[] value) implements Value {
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

    default boolean isAtLeast(long threshold) {
        return switch (this) {
            case Absent _ -> 0 >= threshold;
            case Int(long value) -> value >= threshold;
            case Bytes _ -> false;
        };
    }

    /** Returns the sum, or null if the add does not apply. */
    default @Nullable Value add(long delta) {
        return switch (this) {
            case Absent _ -> new Int(delta);
            case Int(long value) -> {
                long sum = value + delta;
                yield ((value ^ sum) & (delta ^ sum)) < 0 ? null : new Int(sum);
            }
            case Bytes _ -> null;
        };
    }
}
