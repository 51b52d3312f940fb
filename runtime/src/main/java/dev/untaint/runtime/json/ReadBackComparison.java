package dev.untaint.runtime.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Compares a value with the copy that its JSON gives, when both have the same JSON and {@code equals} says that they
 * differ. Either a class defines no {@code equals}, which is harmless, or the JSON lacks a part of the value.
 * Confined to one comparison.
 */
final class ReadBackComparison {
    /** Back references form cycles. */
    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Returns the member or class whose state the copy lacks, or null if it has all state. */
    @Nullable String findLostState(@Nullable Object value, @Nullable Object copy) {
        if (value == null || copy instanceof JsonNode || Objects.deepEquals(value, copy)) {
            return null;
        }
        List<?> elements = listElements(value);
        List<?> copiedElements = listElements(copy);
        if (elements != null && copiedElements != null && elements.size() == copiedElements.size()) {
            return IntStream.range(0, elements.size())
                    .mapToObj(index -> findLostState(elements.get(index), copiedElements.get(index)))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        if (copy == null) {
            return elements != null && elements.isEmpty()
                    ? null
                    : value.getClass().getSimpleName();
        }
        if (value.getClass() != copy.getClass()) {
            return isUntyped(copy) ? null : value.getClass().getSimpleName();
        }
        return visitedObjects.add(value) ? findLostField(value, copy) : null;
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
    private static @Nullable List<?> listElements(@Nullable Object value) {
        return switch (value) {
            case Object[] array -> Arrays.asList(array);
            case Optional<?> optional -> optional.stream().toList();
            case Set<?> set ->
                set.stream()
                        .sorted(Comparator.comparing(ReadBackComparison::encode, Arrays::compare))
                        .toList();
            case Collection<?> collection -> collection.stream().toList();
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .sorted(Comparator.comparing(entry -> encodeKey(entry.getKey())))
                        .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                        .toList();
            case null, default -> null;
        };
    }

    private static byte[] encode(@Nullable Object element) {
        return StoredJson.encode(element, Object.class);
    }

    private static String encodeKey(Object key) {
        return JsonCodec.MAPPER.writeValueAsString(Map.of(key, 0));
    }

    private @Nullable String findLostField(Object value, Object copy) {
        Class<?> valueType = value.getClass();
        Set<String> ignoredNames = JsonCodec.MAPPER
                ._serializationContext()
                .introspectBeanDescription(JsonCodec.MAPPER.constructType(valueType))
                .getIgnoredPropertyNames();
        try {
            if (isJdkClass(valueType)) {
                boolean definesEquals =
                        valueType.getMethod("equals", Object.class).getDeclaringClass() != Object.class;
                return definesEquals ? valueType.getSimpleName() : null;
            }
            for (Class<?> type = valueType; !isJdkClass(type); type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    if (isState(field)
                            && !ignoredNames.contains(field.getName())
                            && field.trySetAccessible()
                            && findLostState(field.get(value), field.get(copy)) != null) {
                        return type.getSimpleName() + "." + field.getName();
                    }
                }
            }
            return null;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot compare two values of " + valueType.getName(), e);
        }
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
