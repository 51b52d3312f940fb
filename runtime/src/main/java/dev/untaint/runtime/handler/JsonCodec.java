package dev.untaint.runtime.handler;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Maps inputs, outputs, payloads and JSON fields. Thread-safe. Both directions throw {@link JacksonException}. */
public final class JsonCodec {
    private static final byte[] NULL = "null".getBytes(StandardCharsets.US_ASCII);

    /** Map entries are sorted because the tracer compares stored values as bytes. */
    static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
                    .disable(JsonFactory.Feature.CHARSET_DETECTION)
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private static final ClassValue<ObjectReader> READERS = new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
            return MAPPER.readerFor(type);
        }
    };

    private static final ClassValue<@Nullable PlainType> PLAIN_TYPES = new ClassValue<>() {
        @Override
        protected @Nullable PlainType computeValue(Class<?> type) {
            return PlainType.find(type);
        }
    };

    private JsonCodec() {}

    public static byte[] encode(@Nullable Object value) {
        if (value == null) {
            return NULL;
        }
        PlainType plainType = PLAIN_TYPES.get(value.getClass());
        byte[] json = plainType == null ? null : PlainJson.encode(plainType, value);
        return json == null ? MAPPER.writeValueAsBytes(value) : json;
    }

    /** For {@code Void}, any well-formed JSON, or none, gives null. */
    @SuppressWarnings("unchecked")
    public static <T> @Nullable T decode(byte[] json, Class<T> type) {
        if (type == Void.class && (json.length == 0 || Arrays.equals(json, NULL))) {
            return null;
        }
        PlainType plainType = PLAIN_TYPES.get(type);
        Object value = plainType == null ? null : PlainJson.decode(plainType, json);
        return value == null ? READERS.get(type).readValue(json) : (T) value;
    }

    /** Builds the deserializer for {@code type}, so that the first call does not pay for it. */
    static void prepare(Class<?> type) {
        PLAIN_TYPES.get(type);
        READERS.get(type);
    }
}
