package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.MapSerializer;
import tools.jackson.databind.ser.std.StdContainerSerializer;
import tools.jackson.databind.type.MapType;

/**
 * Orders a map in a handler's output. Jackson's own sorting merges keys that only compare as equal, and ignores a
 * declared insertion order, but it writes a {@link SortedMap} as it is. Immutable.
 */
final class OutputMapSerializer extends StdContainerSerializer<Map<?, ?>> {
    private static final class Modifier extends ValueSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueSerializer<?> modifyMapSerializer(
                SerializationConfig config,
                MapType type,
                BeanDescription.Supplier bean,
                ValueSerializer<?> serializer) {
            return serializer instanceof MapSerializer standard ? new OutputMapSerializer(standard, false) : serializer;
        }
    }

    private final MapSerializer delegate;
    private final boolean keepsInsertionOrder;

    private OutputMapSerializer(MapSerializer delegate, boolean keepsInsertionOrder) {
        super(Map.class);
        this.delegate = delegate;
        this.keepsInsertionOrder = keepsInsertionOrder;
    }

    static JacksonModule createModule() {
        return new SimpleModule("output-maps").setSerializerModifier(new Modifier());
    }

    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, @Nullable BeanProperty property) {
        return new OutputMapSerializer(
                (MapSerializer) delegate.createContextual(context, property),
                property != null
                        && property.getType().isTypeOrSubTypeOf(SequencedMap.class)
                        && !property.getType().isTypeOrSubTypeOf(SortedMap.class)
                        && !hasSortingAnnotation(property, context.getConfig()));
    }

    private static boolean hasSortingAnnotation(BeanProperty property, SerializationConfig config) {
        AnnotatedMember member = property.getMember();
        Boolean isAlphabetic = member == null
                ? null
                : config.getAnnotationIntrospector().findSerializationSortAlphabetically(config, member);
        Boolean isSorted =
                property.findPropertyFormat(config, Map.class).getFeature(JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES);
        return Boolean.TRUE.equals(isAlphabetic) || Boolean.TRUE.equals(isSorted);
    }

    /** Jackson passes a member's {@code @JsonTypeInfo} this way. */
    @Override
    protected StdContainerSerializer<?> _withValueTypeSerializer(TypeSerializer types) {
        return new OutputMapSerializer((MapSerializer) delegate.withValueTypeSerializer(types), keepsInsertionOrder);
    }

    @Override
    public JavaType getContentType() {
        return delegate.getContentType();
    }

    @Override
    public @Nullable ValueSerializer<?> getContentSerializer() {
        return delegate.getContentSerializer();
    }

    @Override
    public boolean hasSingleElement(Map<?, ?> map) {
        return map.size() == 1;
    }

    @Override
    public boolean isEmpty(SerializationContext context, Map<?, ?> map) {
        return delegate.isEmpty(context, map);
    }

    @Override
    public void serialize(Map<?, ?> map, JsonGenerator generator, SerializationContext context) {
        if (isMarkedMap(map, context)) {
            generator.writeStartObject(map).writeRaw(SortingSerializer.ORDER_MARK);
            delegate.serializeWithoutTypeInfo(orderEntries(map), generator, context);
            generator.writeEndObject();
        } else {
            delegate.serialize(orderEntries(map), generator, context);
        }
    }

    /** The type id names the class of {@code map}, so it cannot be replaced. */
    @Override
    public void serializeWithType(
            Map<?, ?> map, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
        if (isMarkedMap(map, context)) {
            WritableTypeId typeId =
                    types.writeTypePrefix(generator, context, types.typeId(map, JsonToken.START_OBJECT));
            generator.writeRaw(SortingSerializer.ORDER_MARK);
            delegate.serializeWithoutTypeInfo(map, generator, context);
            types.writeTypeSuffix(generator, context, typeId);
        } else {
            delegate.serializeWithType(map, generator, context, types);
        }
    }

    private static boolean isMarkedMap(Map<?, ?> map, SerializationContext context) {
        return map.size() > 1
                && context.getAttribute(SortingSerializer.ORDER_MARKS_ATTRIBUTE) != null
                && (map instanceof SequencedMap || SortingSerializer.hasEncounterOrder(map.keySet()));
    }

    @SuppressWarnings("unchecked")
    private Map<?, ?> orderEntries(Map<?, ?> map) {
        boolean isSequenced = keepsInsertionOrder && map instanceof SequencedMap;
        if (map.size() < 2 || map instanceof SortedMap || !(isSequenced || canMergeKeys(map))) {
            return map;
        }
        IdentityHashMap<Object, Integer> indexes = new IdentityHashMap<>();
        Comparator<Object> byIndex = Comparator.comparingInt(key -> Objects.requireNonNull(indexes.get(key)));
        Comparator<Object> byKey = (key, other) -> ((Comparable<Object>) key).compareTo(other);
        Map<Object, Object> ordered = new TreeMap<>(isSequenced ? byIndex : byKey.thenComparing(byIndex));
        try {
            map.forEach((key, value) -> {
                indexes.put(key, indexes.size());
                ordered.put(key, value);
            });
            return ordered;
        } catch (ClassCastException _) {
            return map; // Jackson decides what happens to keys that cannot be compared.
        }
    }

    private static boolean canMergeKeys(Map<?, ?> map) {
        Object key = map.keySet().iterator().next();
        return key instanceof Comparable && !(key instanceof String || key instanceof Long || key instanceof Integer);
    }
}
