package dev.untaint.json;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeSerializer;

/**
 * Writes a set or a map in the order of its entries' JSON. Jackson can sort only what is {@link Comparable}, and the
 * order of any other hash table differs between JVMs. Immutable.
 */
final class SortingSerializer extends ValueSerializer<Object> {
    record Entry(@Nullable BigDecimal number, String json) {}

    static final Comparator<Entry> ORDER = Comparator.comparing(
                    Entry::number, Comparator.nullsLast(Comparator.naturalOrder()))
            .thenComparing(Entry::json);

    private final ValueSerializer<Object> delegate;

    @SuppressWarnings("unchecked")
    SortingSerializer(ValueSerializer<?> delegate) {
        this.delegate = (ValueSerializer<Object>) delegate;
    }

    /** A set that is declared to keep its insertion order is not sorted. */
    static boolean hasInsertionOrder(Class<?> declaredType) {
        return SequencedSet.class.isAssignableFrom(declaredType) && !SortedSet.class.isAssignableFrom(declaredType);
    }

    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, @Nullable BeanProperty property) {
        ValueSerializer<?> contextual = delegate.createContextual(context, property);
        JavaType declaredType = property == null ? null : property.getType();
        for (JavaType type = declaredType; type != null; type = type.getContentType()) {
            if (hasInsertionOrder(type.getRawClass())) {
                return contextual;
            }
        }
        return new SortingSerializer(contextual);
    }

    @Override
    public boolean isEmpty(SerializationContext context, Object value) {
        return delegate.isEmpty(context, value);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
        if (isSortedByJackson(value)) {
            delegate.serialize(value, generator, context);
            return;
        }
        BoundedOutput unsorted = new BoundedOutput();
        try (JsonGenerator buffer = context.createGenerator(unsorted)) {
            delegate.serialize(value, buffer, context);
        }
        String json = unsorted.toString(StandardCharsets.UTF_8);
        generator.writeRawValue(splitEntries(json).stream()
                .sorted(ORDER)
                .map(Entry::json)
                .collect(Collectors.joining(",", json.substring(0, 1), json.substring(json.length() - 1))));
    }

    @Override
    public void serializeWithType(
            Object value, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
        if (isSortedByJackson(value)) {
            delegate.serializeWithType(value, generator, context, types);
        } else {
            // The shape of a scalar leaves the brackets to serialize.
            WritableTypeId typeId =
                    types.writeTypePrefix(generator, context, types.typeId(value, JsonToken.VALUE_STRING));
            serialize(value, generator, context);
            types.writeTypeSuffix(generator, context, typeId);
        }
    }

    private static boolean isSortedByJackson(Object value) {
        return value instanceof Map<?, ?> map
                && (map.isEmpty() || map.keySet().iterator().next() instanceof Comparable);
    }

    /** {@code json} is an array or an object without white space. */
    private static List<Entry> splitEntries(String json) {
        List<Entry> entries = new ArrayList<>();
        // Only the offsets matter, and the parser would refuse an unpaired surrogate in a name.
        try (JsonParser parser =
                JsonCodec.MAPPER.createParser(json.replace("\\uD", "\\u0").toCharArray())) {
            parser.nextToken();
            int start = 1;
            for (JsonToken token = parser.nextToken(); !token.isStructEnd(); ) {
                BigDecimal number = token.isNumeric() ? parser.getDecimalValue() : null;
                if (token == JsonToken.PROPERTY_NAME) {
                    parser.nextToken();
                }
                token = parser.skipChildren().nextToken();
                int nextStart = token.isStructEnd()
                        ? json.length()
                        : (int) parser.currentTokenLocation().getCharOffset();
                entries.add(new Entry(number, json.substring(start, nextStart - 1)));
                start = nextStart;
            }
        }
        return entries;
    }
}
