package dev.untaint.runtime.handler;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Value.Bytes;
import dev.untaint.api.Value.Int64;
import dev.untaint.api.ValueType;
import dev.untaint.core.record.Value;
import dev.untaint.runtime.json.JsonCodec;
import dev.untaint.runtime.json.JsonFailures;
import dev.untaint.runtime.json.StoredJson;
import dev.untaint.runtime.json.UnknownMembers;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.ValueInstantiationException;

/** Converts between a service's objects and stored values. Arrays are copied, since the shard caches its own. */
final class ValueCodec {
    /** Gets the reason if a value has an enum constant, a subtype or a member that needs a later version. */
    static final ScopedValue<Consumer<String>> ON_LATER_VERSION = ScopedValue.newInstance();

    private static final FailureLog FAILURES = new FailureLog();

    private ValueCodec() {}

    /** Throws {@link HandlerFailedException} for an object that would not read back. */
    static <T> Value encodeVerified(ValueType<T> type, T object) {
        return type.encoding() == ValueType.Encoding.JSON && object != null
                ? new Value.Bytes(StoredJson.encodeVerified(object, type.javaType()))
                : encode(type, object);
    }

    static <T> Value encode(ValueType<T> type, T object) {
        Objects.requireNonNull(object, "value must not be null");
        return switch (type.encoding()) {
            case INT64 -> new Value.Int((Long) object);
            case STRING -> new Value.Bytes(encodeString((String) object));
            case BYTES -> new Value.Bytes(((byte[]) object).clone());
            case JSON -> new Value.Bytes(StoredJson.encode(object, type.javaType()));
            case UNTYPED ->
                object instanceof Int64(long number)
                        ? new Value.Int(number)
                        : new Value.Bytes(((Bytes) object).value().clone());
        };
    }

    /**
     * Returns {@code value} with the members of {@code replacedValue} that this version of {@code type} lacks. It
     * throws {@link HandlerFailedException} for one that it cannot keep.
     */
    static Value copyUnknownMembers(ValueType<?> type, Value replacedValue, Value value) {
        return type.encoding() == ValueType.Encoding.JSON
                        && replacedValue instanceof Value.Bytes(byte[] storedJson)
                        && value instanceof Value.Bytes(byte[] json)
                ? new Value.Bytes(UnknownMembers.copy(storedJson, json, type.javaType(), ValueCodec::refuseLoss))
                : value;
    }

    /** Throws {@link HandlerFailedException} if {@code value} has a member that this version of {@code type} lacks. */
    static void refuseUnknownMembers(ValueType<?> type, Value value) {
        if (type.encoding() == ValueType.Encoding.JSON && value instanceof Value.Bytes(byte[] json)) {
            Set<String> names = UnknownMembers.listDroppedNames(json, type.javaType());
            if (!names.isEmpty()) {
                refuseLoss(names);
            }
        }
    }

    private static void refuseLoss(Set<String> names) {
        String reason = "the write would drop the members " + names + ", which this version lacks;"
                + " deploy a version that has them, or declare them with @JsonIgnoreProperties";
        reportLaterVersion(reason);
        throw new HandlerFailedException(reason);
    }

    private static void reportLaterVersion(String reason) {
        if (ON_LATER_VERSION.isBound()) {
            ON_LATER_VERSION.get().accept(reason);
        }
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

    private static boolean isUnknownConstant(JacksonException e) {
        return (e instanceof InvalidTypeIdException subtype && subtype.getTypeId() != null)
                || (e instanceof InvalidFormatException format
                        && format.getTargetType().isEnum())
                || (e instanceof ValueInstantiationException creator
                        && creator.getType().isEnumType());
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
                case STRING -> decodeString(bytes, name);
                case BYTES -> bytes.clone();
                case JSON -> JsonCodec.decode(bytes, type.javaType());
                case UNTYPED -> new Bytes(bytes.clone());
            };
        } catch (JacksonException e) {
            if (isUnknownConstant(e)) {
                reportLaterVersion("'" + name + "' has an enum constant or a subtype that this version lacks");
            }
            FAILURES.record(
                    "A value of '" + name + "' does not fit " + type.javaType().getName(), e);
            throw createMismatch(name, type, JsonFailures.describeWithoutValue(e));
        }
    }

    private static byte[] encodeString(String text) {
        return dev.untaint.api.Value.of(text).value();
    }

    private static String decodeString(byte[] bytes, String name) {
        String text = new Bytes(bytes).asString();
        if (text.indexOf('\uFFFD') >= 0 && !Arrays.equals(encodeString(text), bytes)) {
            throw createMismatch(name, ValueType.STRING, "it is not valid UTF-8");
        }
        return text;
    }

    private static HandlerFailedException createMismatch(String name, ValueType<?> type, String reason) {
        return new HandlerFailedException(
                "cannot read '%s' as %s: %s".formatted(name, type.javaType().getSimpleName(), reason));
    }
}
