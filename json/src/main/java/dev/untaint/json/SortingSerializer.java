package dev.untaint.json;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.StaticListSerializerBase;
import tools.jackson.databind.ser.std.StdContainerSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.type.TypeFactory;

/**
 * Writes a set or a map in the order of its entries' JSON. Jackson can sort only what is {@link Comparable}, and the
 * order of any other hash table differs between JVMs. Immutable.
 */
final class SortingSerializer extends StdContainerSerializer<Object> {
    record Entry(@Nullable BigDecimal number, String json) {}

    /** See {@link JsonCodec#encodeWithOrderMarks}. */
    static final String ORDER_MARKS_ATTRIBUTE = "untaint.orderMarks";

    static final String ORDER_MARK = "*";

    static final Comparator<Entry> ORDER = Comparator.comparing(
                    Entry::number, Comparator.nullsLast(Comparator.naturalOrder()))
            .thenComparing(Entry::json);

    /**
     * The JDK's sets without an order of their own, or their spliterators, which a view such as an unmodifiable one
     * passes on. Many ordered sets do not say so, so any other class may have an order.
     */
    private static final Set<Class<?>> HASH_ORDER_CLASSES = Set.copyOf(List.of(
            Set.of(1, 2).getClass(),
            Set.of(1, 2, 3).getClass(),
            new HashSet<>().spliterator().getClass(),
            ConcurrentHashMap.newKeySet().spliterator().getClass()));

    private static final class Modifier extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        private final boolean isOutput;

        Modifier(boolean isOutput) {
            this.isOutput = isOutput;
        }

        @Override
        public ValueSerializer<?> modifyCollectionSerializer(
                SerializationConfig config,
                CollectionType type,
                BeanDescription.Supplier bean,
                ValueSerializer<?> serializer) {
            return type.isTypeOrSubTypeOf(Set.class) ? addSorting(serializer) : serializer;
        }

        @Override
        public ValueSerializer<?> modifyMapSerializer(
                SerializationConfig config,
                MapType type,
                BeanDescription.Supplier bean,
                ValueSerializer<?> serializer) {
            return isOutput ? serializer : addSorting(serializer);
        }

        /** A service's own serializer need not write an array or an object. */
        private ValueSerializer<?> addSorting(ValueSerializer<?> serializer) {
            boolean isStandard =
                    serializer instanceof StdContainerSerializer || serializer instanceof StaticListSerializerBase;
            return isStandard ? new SortingSerializer(serializer, isOutput) : serializer;
        }
    }

    private final ValueSerializer<Object> delegate;
    private final boolean isOutput;

    @SuppressWarnings("unchecked")
    private SortingSerializer(ValueSerializer<?> delegate, boolean isOutput) {
        super(Object.class);
        this.delegate = (ValueSerializer<Object>) delegate;
        this.isOutput = isOutput;
    }

    /** In an output it sorts only sets, and only those without an order of their own, which a client may rely on. */
    static JacksonModule createModule(boolean isOutput) {
        return new SimpleModule("sorting").setSerializerModifier(new Modifier(isOutput));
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
            if (!isOutput && hasInsertionOrder(type.getRawClass())) {
                return contextual;
            }
        }
        return new SortingSerializer(contextual, isOutput);
    }

    /** Jackson passes a member's {@code @JsonTypeInfo} this way. */
    @Override
    protected StdContainerSerializer<?> _withValueTypeSerializer(TypeSerializer types) {
        return delegate instanceof StdContainerSerializer<?> container
                ? new SortingSerializer(container.withValueTypeSerializer(types), isOutput)
                : this;
    }

    @Override
    public JavaType getContentType() {
        return delegate instanceof StdContainerSerializer<?> container
                ? container.getContentType()
                : TypeFactory.unknownType();
    }

    @Override
    public @Nullable ValueSerializer<?> getContentSerializer() {
        return delegate instanceof StdContainerSerializer<?> container ? container.getContentSerializer() : null;
    }

    @Override
    public boolean hasSingleElement(Object value) {
        return (value instanceof Map<?, ?> map ? map.size() : ((Set<?>) value).size()) == 1;
    }

    @Override
    public boolean isEmpty(SerializationContext context, Object value) {
        return delegate.isEmpty(context, value);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
        boolean isMarked = isMarkedSet(value, context);
        if (!isMarked && keepsOrder(value)) {
            delegate.serialize(value, generator, context);
            return;
        }
        BoundedOutput unsorted = new BoundedOutput();
        try (JsonGenerator buffer = context.createGenerator(unsorted)) {
            delegate.serialize(value, buffer, context);
        }
        String json = unsorted.toString(StandardCharsets.UTF_8);
        if (isMarked) {
            generator.writeRawValue(json.charAt(0) + ORDER_MARK + json.substring(1));
            return;
        }
        generator.writeRawValue(splitEntries(json).stream()
                .sorted(ORDER)
                .map(Entry::json)
                .collect(Collectors.joining(",", json.substring(0, 1), json.substring(json.length() - 1))));
    }

    @Override
    public void serializeWithType(
            Object value, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
        if (!isMarkedSet(value, context) && keepsOrder(value)) {
            delegate.serializeWithType(value, generator, context, types);
        } else {
            // The shape of a scalar leaves the brackets to serialize.
            WritableTypeId typeId =
                    types.writeTypePrefix(generator, context, types.typeId(value, JsonToken.VALUE_STRING));
            serialize(value, generator, context);
            types.writeTypeSuffix(generator, context, typeId);
        }
    }

    private static boolean isMarkedSet(Object value, SerializationContext context) {
        return value instanceof Set<?> set
                && set.size() > 1
                && context.getAttribute(ORDER_MARKS_ATTRIBUTE) != null
                && !hasEncounterOrder(set);
    }

    /** A view such as an unmodifiable one is no {@link SequencedSet}, but passes on the spliterator. */
    static boolean hasEncounterOrder(Set<?> set) {
        return set instanceof SequencedSet || set.spliterator().hasCharacteristics(Spliterator.ORDERED);
    }

    private boolean keepsOrder(Object value) {
        if (isOutput && value instanceof Set<?> set) {
            return set.size() < 2
                    || !(HASH_ORDER_CLASSES.contains(set.getClass())
                            || HASH_ORDER_CLASSES.contains(set.spliterator().getClass()));
        }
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
