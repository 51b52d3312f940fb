package dev.untaint.runtime.handler;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Value.Bytes;
import dev.untaint.api.Value.Int64;
import dev.untaint.api.ValueType;
import dev.untaint.json.CanonicalJson;
import dev.untaint.json.CanonicalJson.Decoded;
import dev.untaint.json.JsonFailures;
import dev.untaint.json.StoredJson;
import dev.untaint.json.UnstorableValueException;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import java.util.Arrays;
import java.util.List;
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
        return encodeVerified(type, object, new CanonicalJson(), null);
    }

    /** Also throws if the write may drop a member of {@code replaced}, which {@code json} has decoded. */
    static <T> Value encodeVerified(ValueType<T> type, T object, CanonicalJson json, @Nullable Decoded replaced) {
        return type.encoding() == ValueType.Encoding.JSON && object != null
                ? toValue(json.encodeVerified(object, type.javaType(), replaced))
                : encodeLegacy(type, object);
    }

    /** Encodes the result of a repeated operation, unless the version with {@code recordedSchema} may differ. */
    static <T> Value encodeRepeated(
            ValueType<T> type, T object, CanonicalJson json, @Nullable Decoded replaced, List<Long> recordedSchema) {
        CanonicalJson.Encoded encoded = json.encodeRepeated(Objects.requireNonNull(object), type.javaType(), replaced);
        Value value = toValue(encoded);
        if (!recordedSchema.equals(Op.Apply.UNRECORDED_SCHEMA)
                && !encoded.matchesSchema(type.javaType(), recordedSchema)) {
            refuseVersion(
                    "the operation creates an object in " + type.javaType().getSimpleName()
                            + " that had other members when it was recorded; deploy a version with those members,"
                            + " or declare the removed ones with @JsonIgnoreProperties");
        }
        return value;
    }

    private static Value toValue(CanonicalJson.Encoded encoded) {
        refuseLoss(encoded.lostNames());
        return new Value.Bytes(encoded.json());
    }

    /** Encodes like the releases before canonical JSON, to repeat what they have recorded. Only JSON differs. */
    static <T> Value encodeLegacy(ValueType<T> type, T object) {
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

    /** Throws {@link HandlerFailedException} unless {@code lostNames} is empty. */
    static void refuseLoss(Set<String> lostNames) {
        if (!lostNames.isEmpty()) {
            refuseVersion("the write would drop the members " + lostNames + ", which this version lacks;"
                    + " deploy a version that has them, or declare them with @JsonIgnoreProperties");
        }
    }

    private static void refuseVersion(String reason) {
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
        return decode(type, value, name, new CanonicalJson(), _ -> {});
    }

    /** {@code onDecoded} gets a JSON value, for a later write over it. */
    static <T> @Nullable T decode(
            ValueType<T> type, Value value, String name, CanonicalJson json, Consumer<Decoded> onDecoded) {
        Object object = switch (value) {
            case Value.Absent _ -> null;
            case Value.Int(long number) -> decodeInteger(type, number, name);
            case Value.Bytes(byte[] bytes) -> decodeBytes(type, bytes, name, json, onDecoded);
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

    private static @Nullable Object decodeBytes(
            ValueType<?> type, byte[] bytes, String name, CanonicalJson json, Consumer<Decoded> onDecoded) {
        try {
            return switch (type.encoding()) {
                case INT64 -> throw createMismatch(name, type, "it holds a byte string");
                case STRING -> decodeString(bytes, name);
                case BYTES -> bytes.clone();
                case JSON -> {
                    Decoded decoded = json.decode(bytes, type.javaType());
                    onDecoded.accept(decoded);
                    yield decoded.getValue();
                }
                case UNTYPED -> new Bytes(bytes.clone());
            };
        } catch (UnstorableValueException e) {
            FAILURES.record("Cannot decode '" + name + "'", e);
            throw createMismatch(name, type, String.valueOf(e.getMessage()));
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
        PassedValues.reportRefusal();
        return new HandlerFailedException(
                "cannot read '%s' as %s: %s".formatted(name, type.javaType().getSimpleName(), reason));
    }
}
