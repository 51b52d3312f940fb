package dev.untaint.json;

import dev.untaint.api.InvalidRequestException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes the inputs and outputs of calls, and reads all JSON that a service wrote, in any version of its types. Both
 * directions throw {@link JacksonException}. Thread-safe.
 */
public final class JsonCodec {
    private static final byte[] NULL = "null".getBytes(StandardCharsets.US_ASCII);

    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(D[89A-F]\\p{XDigit}{2})|.)");

    /** It reads names and numbers of any length, because a generator writes them. */
    static final JsonMapper MAPPER = createMapperBuilder(StreamReadConstraints.builder()
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE))
            .annotationIntrospector(new ZonePatternIntrospector())
            .build();

    private static final ObjectWriter WRITER = MAPPER.writer();
    private static final JsonMapper HASH_ORDER_MAPPER =
            MAPPER.rebuild().addModule(OutputMapSerializer.createModule()).build();
    private static final ObjectWriter OUTPUT_WRITER = HASH_ORDER_MAPPER
            .rebuild()
            .addModule(SortingSerializer.createModule(true))
            .build()
            .writer();
    private static final ObjectWriter RESPONSE_WRITER = OUTPUT_WRITER.without(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID);
    private static final ObjectWriter UNSORTED_WRITER = WRITER.without(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);
    private static final ClassValue<ObjectReader> READERS = createReaders(MAPPER);

    private static final ClassValue<@Nullable PlainType> PLAIN_TYPES = new ClassValue<>() {
        @Override
        protected @Nullable PlainType computeValue(Class<?> type) {
            return PlainType.find(type);
        }
    };

    private JsonCodec() {}

    public static byte[] encode(@Nullable Object value) {
        return encode(value, WRITER);
    }

    /** Encodes an output for a caller that decodes it with {@link #decode}. */
    public static byte[] encodeOutput(@Nullable Object value) {
        return encode(value, OUTPUT_WRITER);
    }

    /** Encodes an output for a client, whose times are RFC 3339, without a zone id. */
    public static byte[] encodeResponse(@Nullable Object value) {
        return encode(value, RESPONSE_WRITER);
    }

    /** Encodes an output or a response as 0.3.0 and earlier releases have recorded it: with unsorted sets. */
    public static byte[] encodeInHashOrder(@Nullable Object value, boolean isResponse) {
        ObjectWriter writer = HASH_ORDER_MAPPER.writer();
        return encode(value, isResponse ? writer.without(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID) : writer);
    }

    /**
     * Encodes an output or a response with a {@code *} in each set that has no order of its own, and in each map that
     * has one. Such a set is not sorted. A container of fewer than two entries needs no mark.
     */
    public static byte[] encodeWithOrderMarks(@Nullable Object value, boolean isResponse) {
        ObjectWriter writer = isResponse ? RESPONSE_WRITER : OUTPUT_WRITER;
        return encode(value, writer.withAttribute(SortingSerializer.ORDER_MARKS_ATTRIBUTE, true));
    }

    /** Encodes each map in its iteration order, in which it reads back. */
    public static byte[] encodeUnsorted(@Nullable Object value) {
        return encode(value, UNSORTED_WRITER);
    }

    /** For {@code Void}, any well-formed JSON, or none, gives null. */
    public static <T> @Nullable T decode(byte[] json, Class<T> type) {
        return decode(json, type, () -> READERS.get(type).readValue(decodeText(json)));
    }

    /** Builds the deserializer for {@code type}, so that the first call does not pay for it. */
    public static void prepare(Class<?> type) {
        PLAIN_TYPES.get(type);
        READERS.get(type);
    }

    /** Returns whether {@link PlainJson} maps {@code type}. */
    static boolean isPlain(Class<?> type) {
        return PLAIN_TYPES.get(type) != null;
    }

    /** Jackson writes an unpaired surrogate in a map key as an escape, but reads it only as a character. */
    static String decodeText(byte[] json) {
        String text = new String(json, StandardCharsets.UTF_8);
        if (!text.contains("\\uD")) {
            return text;
        }
        return ESCAPE.matcher(text)
                .replaceAll(escape ->
                        escape.group(1) == null ? "$0" : Character.toString(HexFormat.fromHexDigits(escape.group(1))));
    }

    static byte[] encode(@Nullable Object value, ObjectWriter writer) {
        if (value == null) {
            return NULL;
        }
        PlainType plainType = PLAIN_TYPES.get(value.getClass());
        byte[] json = plainType == null ? null : PlainJson.encode(plainType, value);
        if (json != null) {
            return json;
        }
        try {
            BoundedOutput output = new BoundedOutput();
            writer.writeValue(output, value);
            return output.toByteArray();
        } catch (StreamConstraintsException e) {
            throw new InvalidRequestException("cannot write a value as JSON: " + e.getOriginalMessage());
        }
    }

    /** Calls {@code jackson} unless {@link PlainJson} can read {@code json}. */
    @SuppressWarnings("unchecked")
    static <T> @Nullable T decode(byte[] json, Class<T> type, Supplier<T> jackson) {
        if (type == Void.class && (json.length == 0 || Arrays.equals(json, NULL))) {
            return null;
        }
        PlainType plainType = PLAIN_TYPES.get(type);
        Object value = plainType == null ? null : PlainJson.decode(plainType, json);
        return value == null ? jackson.get() : (T) value;
    }

    static JsonMapper.Builder createMapperBuilder(StreamReadConstraints.Builder limits) {
        return JsonMapper.builder(JsonFactory.builder()
                        .recyclerPool(JsonRecyclerPools.newBoundedPool(16))
                        // The table of names would retain clients' map keys, and fail on colliding ones.
                        .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                        .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
                        .streamReadConstraints(limits.build())
                        .build())
                .addModule(OrderedInstantiator.createModule())
                .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
                .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
    }

    static ClassValue<ObjectReader> createReaders(JsonMapper mapper) {
        return new ClassValue<>() {
            @Override
            protected ObjectReader computeValue(Class<?> type) {
                return mapper.readerFor(type);
            }
        };
    }
}
