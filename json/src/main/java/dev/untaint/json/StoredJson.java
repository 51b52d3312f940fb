package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.untaint.api.HandlerFailedException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes the inputs of calls and children, and effects' payloads, with the accessors' mapping, since their receiver may
 * have its own type. Equal values get the same bytes in every JVM, because records are compared by their bytes.
 * Thread-safe.
 */
public final class StoredJson {
    static final JsonMapper MAPPER = JsonCodec.MAPPER
            .rebuild()
            .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .addModule(SortingSerializer.createModule(false))
            .build();

    private static final ObjectReader EXACT_TREE_READER = MAPPER.reader()
            .withFeatures(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS, JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    private static final ObjectWriter WRITER = MAPPER.writer();

    private static final ObjectWriter SPARSE_WRITER = createSparseWriter();

    private StoredJson() {}

    public static byte[] encode(@Nullable Object value, Class<?> type) {
        return JsonCodec.encode(fixInsertionOrder(value, type), WRITER);
    }

    /**
     * Like {@link #encode}, but without the members that are null, an empty {@code Optional}, or a primitive's 0 or
     * false.
     */
    public static byte[] encodeWithoutDefaults(@Nullable Object value, Class<?> type) {
        return SPARSE_WRITER.writeValueAsBytes(fixInsertionOrder(value, type));
    }

    private static @Nullable Object fixInsertionOrder(@Nullable Object value, Class<?> type) {
        return value instanceof Set<?> set && SortingSerializer.hasInsertionOrder(type) ? set.toArray() : value;
    }

    private static ObjectWriter createSparseWriter() {
        JsonMapper.Builder builder = MAPPER.rebuild()
                .changeDefaultPropertyInclusion(
                        inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_ABSENT));
        JsonInclude.Value nonDefault = JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_DEFAULT);
        Stream.of(boolean.class, byte.class, short.class, char.class, int.class, long.class, float.class, double.class)
                .forEach(type ->
                        builder.withConfigOverride(type, override -> override.setIncludeAsProperty(nonDefault)));
        return builder.build().writer();
    }

    /** Throws {@link HandlerFailedException} unless {@code json}, an input or a payload, reads back as its value. */
    public static void verifySentValue(@Nullable Object value, byte[] json, Class<?> type) {
        try {
            refuseLostState(type, value == null ? null : findLostState(value, json, type));
        } catch (JacksonException e) {
            throw createFailure(type, JsonFailures.describeWithoutValue(e));
        }
    }

    /** Returns the part of {@code value} that reads back differently from {@code json}, or null. */
    static @Nullable String findLostState(Object value, byte[] json, Class<?> type) {
        Object copy = JsonCodec.decode(json, type);
        if (ReadBackComparison.isSameValue(value, copy)) {
            return null;
        }
        String lostState = ReadBackComparison.findLostState(value, copy, type);
        return lostState != null || isEquivalent(json, encode(copy, type)) ? lostState : "a part of it";
    }

    /** Like {@link #encode}, followed by {@link #verifyCallValue}. */
    public static byte[] encodeCallInput(@Nullable Object input, Class<?> type) {
        byte[] json = encode(input, type);
        verifyCallValue(input, json, type);
        return json;
    }

    /** Throws {@link HandlerFailedException} if {@code json} reads back without some state of {@code value}. */
    public static void verifyCallValue(@Nullable Object value, byte[] json, Class<?> type) {
        if (value == null) {
            return;
        }
        try {
            Object copy = JsonCodec.decode(json, type);
            if (ReadBackComparison.isSameValue(value, copy)) {
                return;
            }
            refuseLostState(type, ReadBackComparison.findLostState(value, copy, type));
            Set<BigDecimal> decimals = listLongDecimals(json);
            if (!decimals.isEmpty() && !listLongDecimals(encode(copy, type)).containsAll(decimals)) {
                refuseLostState(type, "digits of a decimal");
            }
        } catch (JacksonException _) {
            // The other side of the call has another type for this JSON, or reports the failure itself.
        }
    }

    /** Returns the numbers of {@code json} that a {@code double} would round. */
    private static Set<BigDecimal> listLongDecimals(byte[] json) {
        Set<BigDecimal> decimals = new TreeSet<>();
        try (JsonParser parser = MAPPER.createParser(JsonCodec.decodeText(json))) {
            while (parser.nextToken() != null) {
                if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
                    decimals.add(parser.getDecimalValue());
                }
            }
        }
        decimals.removeIf(decimal -> Double.isFinite(decimal.doubleValue())
                && BigDecimal.valueOf(decimal.doubleValue()).compareTo(decimal) == 0);
        return decimals;
    }

    private static void refuseLostState(Class<?> type, @Nullable String lostState) {
        if (lostState != null) {
            throw createFailure(type, "the mapping drops or changes " + lostState);
        }
    }

    private static boolean isEquivalent(byte[] json, byte[] otherJson) {
        return Arrays.equals(json, otherJson)
                || EXACT_TREE_READER
                        .readTree(JsonCodec.decodeText(json))
                        .equals(EXACT_TREE_READER.readTree(JsonCodec.decodeText(otherJson)));
    }

    static HandlerFailedException createFailure(Class<?> type, String reason) {
        return new HandlerFailedException("the value would not read back as " + type.getSimpleName() + ": " + reason);
    }
}
