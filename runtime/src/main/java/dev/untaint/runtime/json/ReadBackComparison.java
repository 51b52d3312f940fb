package dev.untaint.runtime.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Compares a value with the copy that its JSON gives. If {@code equals} says that they differ, either a class defines
 * no {@code equals}, which is harmless, or the JSON lacks a part of the value. Confined to one comparison.
 */
final class ReadBackComparison {
    private static final List<Object> EMPTY_VALUES = List.of("", false, 0, 0L, 0.0);
    private static final List<Class<?>> SCALAR_TYPES =
            List.of(String.class, Number.class, Boolean.class, Enum.class, TemporalAmount.class);

    private static final ClassValue<Set<String>> DECLARED_NAMES = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            return listDeclaredNames(type);
        }
    };

    private static final ClassValue<Set<String>> UNMAPPED_NAMES = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            return listUnmappedNames(type);
        }
    };

    /** Back references form cycles. */
    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Returns the member or class whose state the copy lacks, or null if it has all state. */
    @Nullable String findLostState(@Nullable Object value, @Nullable Object copy) {
        if (value == null || copy instanceof JsonNode || Objects.deepEquals(value, copy)) {
            return null;
        }
        List<?> elements = listElements(value, value instanceof Set);
        List<?> copiedElements = listElements(copy, value instanceof Set);
        if (elements != null && copiedElements != null && elements.size() == copiedElements.size()) {
            return IntStream.range(0, elements.size())
                    .mapToObj(index -> findLostState(elements.get(index), copiedElements.get(index)))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        if (hasFewerElements(value, copiedElements)) {
            return value.getClass().getSimpleName();
        }
        if (copy == null) {
            // @JsonInclude leaves these out.
            boolean isEmpty = (elements != null && elements.isEmpty())
                    || EMPTY_VALUES.contains(value)
                    || (value.getClass().isArray() && Array.getLength(value) == 0);
            return isEmpty ? null : value.getClass().getSimpleName();
        }
        if (value instanceof BigDecimal number && copy instanceof BigDecimal other && number.compareTo(other) == 0) {
            return null;
        }
        if (value.getClass() != copy.getClass()) {
            return isUntyped(copy) ? null : value.getClass().getSimpleName();
        }
        return visitedObjects.add(value) ? findLostField(value, copy) : null;
    }

    /** Empty elements do not count, since {@code @JsonInclude} can omit them. */
    private boolean hasFewerElements(Object value, @Nullable List<?> copiedElements) {
        Object container = value instanceof Map<?, ?> map ? map.values() : value;
        return copiedElements != null
                && container instanceof Collection<?> elements
                && elements.stream()
                                .filter(element -> findLostState(element, null) != null)
                                .count()
                        > copiedElements.size();
    }

    /** A member of type {@code Object} reads back as one of these. */
    private static boolean isUntyped(Object copy) {
        return copy instanceof Map
                || copy instanceof List
                || copy instanceof String
                || copy instanceof Number
                || copy instanceof Boolean;
    }

    /** Returns null unless {@code value} is a container. An unordered one is listed in the order of its JSON. */
    private static @Nullable List<?> listElements(@Nullable Object value, boolean isUnordered) {
        return switch (value) {
            case Object[] array -> Arrays.asList(array);
            case Optional<?> optional -> optional.stream().toList();
            case Collection<?> set
            when isUnordered ->
                sortByText(set, ReadBackComparison::encodeElement).toList();
            case Collection<?> collection -> collection.stream().toList();
            case Map<?, ?> map ->
                sortByText(map.entrySet(), entry -> encodeKey(entry.getKey()))
                        .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                        .toList();
            case null, default -> null;
        };
    }

    /** Encodes each element once. */
    private static <T> Stream<T> sortByText(Collection<T> elements, Function<T, String> encoder) {
        record Encoded<E>(E element, String text) {}
        return elements.stream()
                .map(element -> new Encoded<>(element, encoder.apply(element)))
                .sorted(Comparator.comparing(Encoded::text))
                .map(Encoded::element);
    }

    /** An object and its untyped copy have the same text. */
    private static String encodeElement(@Nullable Object element) {
        Object untyped = JsonCodec.decode(StoredJson.encode(element, Object.class), Object.class);
        return new String(JsonCodec.encode(untyped), StandardCharsets.UTF_8);
    }

    private static String encodeKey(Object key) {
        return JsonCodec.MAPPER.writeValueAsString(Map.of(key, 0));
    }

    private @Nullable String findLostField(Object value, Object copy) {
        Class<?> valueType = value.getClass();
        try {
            if (isJdkClass(valueType)) {
                if (value instanceof Number || value instanceof AtomicBoolean || value instanceof CharSequence) {
                    return value.toString().equals(copy.toString()) ? null : valueType.getSimpleName();
                }
                boolean definesEquals =
                        valueType.getMethod("equals", Object.class).getDeclaringClass() != Object.class;
                return definesEquals ? valueType.getSimpleName() : null;
            }
            Set<String> ignoredNames = DECLARED_NAMES.get(valueType);
            for (Class<?> type = valueType; !isJdkClass(type); type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    if (isState(field)
                            && !ignoredNames.contains(field.getName())
                            && field.trySetAccessible()
                            && isFieldLost(field, value, copy)) {
                        return type.getSimpleName() + "." + field.getName();
                    }
                }
            }
            return null;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot compare two values of " + valueType.getName(), e);
        }
    }

    private boolean isFieldLost(Field field, Object owner, Object copiedOwner) throws IllegalAccessException {
        Object value = field.get(owner);
        Object copy = field.get(copiedOwner);
        if (findLostState(value, copy) != null
                || (hasGainedState(value, copy) && InitializerCheck.returnsToInitializer(field, owner, copiedOwner))) {
            return true;
        }
        boolean hasGainedScalar = value == null && isScalar(copy);
        boolean hasGainedElements = countElements(copy) > countElements(value);
        if (UNMAPPED_NAMES.get(owner.getClass()).contains(field.getName())) {
            if (value instanceof AtomicReference<?> reference && copy instanceof AtomicReference<?> other) {
                return findLostState(reference.get(), other.get()) != null;
            }
            if (value instanceof Object[] array && copy instanceof Object[] other) {
                return array.length != other.length;
            }
            if (value instanceof Enum || (value != null && value.getClass().isArray())) {
                return copy != null && !Objects.deepEquals(value, copy);
            }
            // A null container may be an index that a setter builds.
            return hasGainedScalar || (hasGainedElements && value != null) || (isScalar(value) && copy == null);
        }
        // A getter's or setter's default is no loss, unlike the initializer of a member that @JsonInclude has omitted.
        return (hasGainedScalar || hasGainedElements) && countMembers(copiedOwner) > countMembers(owner);
    }

    private static boolean hasGainedState(@Nullable Object value, @Nullable Object copy) {
        if (copy == null || Objects.deepEquals(value, copy)) {
            return false;
        }
        if (copy.getClass().isArray()) {
            int length = value != null && value.getClass().isArray() ? Array.getLength(value) : countElements(value);
            return Array.getLength(copy) != length || (length > 0 && !(copy instanceof Object[]));
        }
        if (copy instanceof Collection || copy instanceof Map) {
            return countElements(copy) > countElements(value);
        }
        return value == null
                ? isScalar(copy) || !(isJdkClass(copy.getClass()) || copy instanceof JsonNode)
                : copy instanceof Enum;
    }

    private static boolean isScalar(@Nullable Object value) {
        return SCALAR_TYPES.stream().anyMatch(type -> type.isInstance(value));
    }

    private static int countElements(@Nullable Object value) {
        return switch (value) {
            case Collection<?> collection -> collection.size();
            case Map<?, ?> map -> map.size();
            case null, default -> 0;
        };
    }

    /** Does not count empty containers. */
    private static long countMembers(Object value) {
        return JsonCodec.MAPPER
                .readTree(JsonCodec.decodeText(JsonCodec.encode(value)))
                .valueStream()
                .filter(member -> member.isValueNode() || !member.isEmpty())
                .count();
    }

    static Set<String> listFieldNames(Class<?> valueType) {
        Set<String> names = new HashSet<>();
        for (Class<?> type = valueType; !isJdkClass(type); type = type.getSuperclass()) {
            Arrays.stream(type.getDeclaredFields()).map(Field::getName).forEach(names::add);
        }
        return names;
    }

    /** Returns the fields without a getter, or none if a getter has no field of its name and may return any. */
    private static Set<String> listUnmappedNames(Class<?> valueType) {
        Set<String> names = listFieldNames(valueType);
        BeanDescription bean = describeBean(valueType);
        for (BeanPropertyDefinition property : bean.findProperties()) {
            if (!names.remove(property.getInternalName())) {
                return Set.of();
            }
        }
        return bean.findJsonValueAccessor() == null ? names : Set.of();
    }

    static BeanDescription describeBean(Class<?> type) {
        return JsonCodec.MAPPER._serializationContext().introspectBeanDescription(JsonCodec.MAPPER.constructType(type));
    }

    /** Returns the fields for which an annotation says that they are left out, or how they are written. */
    private static Set<String> listDeclaredNames(Class<?> type) {
        BeanDescription bean = describeBean(type);
        Set<String> names = new HashSet<>(bean.getIgnoredPropertyNames());
        for (BeanPropertyDefinition property : bean.findProperties()) {
            AnnotatedMember member = property.getAccessor();
            if (member != null
                    && Stream.of(JsonFormat.class, JsonSerialize.class).anyMatch(member::hasAnnotation)) {
                names.add(property.getInternalName());
            }
        }
        return names;
    }

    private static boolean isJdkClass(Class<?> type) {
        return type.getName().startsWith("java.");
    }

    private static boolean isState(Field field) {
        return !field.isSynthetic()
                && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                && !field.isAnnotationPresent(JsonIgnore.class);
    }
}
