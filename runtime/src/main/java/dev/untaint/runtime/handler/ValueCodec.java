package dev.untaint.runtime.handler;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Value.Bytes;
import dev.untaint.api.Value.Int64;
import dev.untaint.api.ValueType;
import dev.untaint.core.record.Value;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Converts between a service's objects and stored values. Arrays are copied, since the shard caches its own. */
final class ValueCodec {
    private ValueCodec() {}

    static <T> Value encode(ValueType<T> type, T object) {
        Objects.requireNonNull(object, "value must not be null");
        return switch (type.encoding()) {
            case INT64 -> new Value.Int((Long) object);
            case STRING -> new Value.Bytes(((String) object).getBytes(StandardCharsets.UTF_8));
            case BYTES -> new Value.Bytes(((byte[]) object).clone());
            case JSON -> new Value.Bytes(JsonCodec.encode(object));
            case UNTYPED ->
                object instanceof Int64(long number)
                        ? new Value.Int(number)
                        : new Value.Bytes(((Bytes) object).value().clone());
        };
    }

    /** Returns null for an absent value, and throws {@link HandlerFailedException} for one of another type. */
    static <T> @Nullable T decode(ValueType<T> type, Value value, String name) {
        Object object = switch (value) {
            case Value.Absent _ -> null;
            case Value.Int(long number) -> decodeInteger(type, number, name);
            case Value.Bytes(byte[] bytes) -> decodeBytes(type, bytes, name);
        };
        return type.javaType().cast(object);
    }

    private static Object decodeInteger(ValueType<?> type, long number, String name) {
        return switch (type.encoding()) {
            case INT64 -> number;
            case UNTYPED -> new Int64(number);
            case STRING, BYTES, JSON -> throw createMismatch(name, type, "it holds an integer");
        };
    }

    private static @Nullable Object decodeBytes(ValueType<?> type, byte[] bytes, String name) {
        try {
            return switch (type.encoding()) {
                case INT64 -> throw createMismatch(name, type, "it holds a byte string");
                case STRING -> new String(bytes, StandardCharsets.UTF_8);
                case BYTES -> bytes.clone();
                case JSON -> JsonCodec.decode(bytes, type.javaType());
                case UNTYPED -> new Bytes(bytes.clone());
            };
        } catch (JacksonException e) {
            throw createMismatch(name, type, e.getOriginalMessage());
        }
    }

    private static HandlerFailedException createMismatch(String name, ValueType<?> type, String reason) {
        return new HandlerFailedException(
                "cannot read '%s' as %s: %s".formatted(name, type.javaType().getSimpleName(), reason));
    }
}
