package dev.untaint.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;

/**
 * The scalars and map keys of canonical JSON, which have Jackson's mapping. Strings, numbers and booleans bypass its
 * databind layer, whose setup costs more than they do. Thread-safe.
 */
final class StoredScalars {
    private static final ClassValue<Map<Object, String>> CONSTANT_TEXTS = new ClassValue<>() {
        @Override
        protected Map<Object, String> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private static final Map<JavaType, KeyDeserializer> KEY_DESERIALIZERS = new ConcurrentHashMap<>();

    private StoredScalars() {}

    /** With {@code verifies}, it throws {@link UnstorableValueException} unless {@code value} reads back. */
    static void appendScalar(StringBuilder output, Object value, StoredType type, boolean verifies) {
        if (value instanceof String text) {
            appendString(output, text);
        } else if (value instanceof Long || value instanceof Integer) {
            output.append(((Number) value).longValue());
        } else if (value instanceof BigDecimal number && type.rawClass == BigDecimal.class) {
            output.append(number);
        } else if (value instanceof Boolean flag) {
            output.append(flag.booleanValue());
        } else if (verifies && type.rawClass.isEnum()) {
            output.append(CONSTANT_TEXTS.get(type.rawClass).computeIfAbsent(value, _ -> mapScalar(value, type, true)));
        } else {
            output.append(mapScalar(value, type, verifies));
        }
    }

    static void appendString(StringBuilder output, String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character == '"' || character == '\\' || Character.isSurrogate(character)) {
                output.append(new String(JsonCodec.encode(text), UTF_8));
                return;
            }
        }
        output.append('"').append(text).append('"');
    }

    private static String mapScalar(Object value, StoredType type, boolean verifies) {
        byte[] json = StoredJson.encode(value, type.rawClass);
        // The check of the whole value compares their JSON, which has all their state.
        boolean isExact = value instanceof Temporal || value instanceof UUID;
        String lostState = verifies && !isExact ? StoredJson.findLostState(value, json, type.rawClass) : null;
        if (lostState != null) {
            throw new UnstorableValueException("the mapping drops or changes "
                    + (type.field == null
                            ? lostState
                            : type.field.getDeclaringClass().getSimpleName() + "." + type.field.getName()));
        }
        if (type.rawClass == Object.class || type.rawClass == Number.class || value instanceof JsonNode) {
            // It reads back as other classes.
            json = StoredJson.encode(JsonCodec.decode(json, type.rawClass), type.rawClass);
        }
        return new String(json, UTF_8);
    }

    /** Reads from the parser's current token to the value's last one. */
    static @Nullable Object readScalar(JsonParser parser, StoredType type) {
        Class<?> rawClass = type.rawClass;
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_STRING && rawClass == String.class) {
            return parser.getString();
        } else if (token == JsonToken.VALUE_NUMBER_INT && (rawClass == long.class || rawClass == Long.class)) {
            return parser.getLongValue();
        } else if (token == JsonToken.VALUE_NUMBER_INT && (rawClass == int.class || rawClass == Integer.class)) {
            return parser.getIntValue();
        } else if (token.isBoolean() && (rawClass == boolean.class || rawClass == Boolean.class)) {
            return token == JsonToken.VALUE_TRUE;
        }
        return token == JsonToken.VALUE_NULL
                ? JsonCodec.MAPPER.readValue("null", type.javaType)
                : parser.readValueAs(type.javaType);
    }

    /** Returns what the class's own serializer writes, if that is a scalar that reads back equal. */
    static @Nullable String findScalarForm(Object value) {
        try {
            byte[] json = JsonCodec.encode(value);
            return json[0] != '{' && json[0] != '[' && value.equals(JsonCodec.decode(json, value.getClass()))
                    ? new String(json, UTF_8)
                    : null;
        } catch (JacksonException _) {
            return null;
        }
    }

    /** With {@code verifies}, it throws {@link UnstorableValueException} unless {@code key} reads back. */
    static String formatKey(@Nullable Object key, JavaType keyType, boolean verifies) {
        if (key == null) {
            throw new UnstorableValueException("a map key is null");
        } else if (key instanceof String || (key.getClass() == keyType.getRawClass() && isInteger(keyType))) {
            return key.toString();
        }
        String name = JsonCodec.MAPPER
                .valueToTree(Map.of(key, 0))
                .propertyNames()
                .iterator()
                .next();
        if (verifies && !keyType.isJavaLangObject() && !key.equals(parseKey(name, keyType))) {
            throw new UnstorableValueException(
                    "the mapping changes a map key of " + key.getClass().getSimpleName());
        }
        return name;
    }

    static Object parseKey(String name, JavaType keyType) {
        if (keyType.isTypeOrSuperTypeOf(String.class)) {
            return name;
        }
        var context = JsonCodec.MAPPER._deserializationContext();
        return KEY_DESERIALIZERS
                .computeIfAbsent(keyType, _ -> context.findKeyDeserializer(keyType, null))
                .deserializeKey(name, context);
    }

    private static boolean isInteger(JavaType type) {
        return type.hasRawClass(Long.class) || type.hasRawClass(Integer.class);
    }
}
