package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.lang.annotation.Annotation;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Compares a value that is passed with the accessors' mapping to the copy that its JSON gives. As in canonical JSON,
 * the state of an object is its fields, whatever its accessors return. Confined to one comparison.
 */
final class ReadBackComparison {
    /**
     * @param equatesEmpty whether an annotation has declared that null and an empty value are the same
     * @param isHelper whether the copy gets the field from its constructor or initializer, and not from the JSON
     */
    private record StateField(AnnotatedField field, boolean equatesEmpty, boolean isHelper) {}

    private static final List<Object> EMPTY_OPTIONALS =
            List.of(Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty());

    private static final ClassValue<List<StateField>> STATE_FIELDS = new ClassValue<>() {
        @Override
        protected List<StateField> computeValue(Class<?> type) {
            return listStateFields(type);
        }
    };

    /** Back references form cycles. */
    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    private boolean isInHelperField;

    private ReadBackComparison() {}

    /** Returns the member or class in which {@code copy} differs, or null if it has the same state. */
    static @Nullable String findLostState(Object value, @Nullable Object copy, Class<?> declaredType) {
        return isSameValue(value, copy)
                ? null
                : new ReadBackComparison().findLostState(value, copy, JsonCodec.MAPPER.constructType(declaredType));
    }

    /** Like {@link #findLostState}, but only for the {@link ContainerState} of two containers with equal elements. */
    static @Nullable String findLostContainerState(Object value, Object copy, JavaType declaredType) {
        return new ReadBackComparison().compareContainerState(value, copy, declaredType);
    }

    /** Like {@link Objects#deepEquals}, which ignores the {@link ContainerState} of a value and of those in it. */
    static boolean isSameValue(@Nullable Object value, @Nullable Object copy) {
        return Objects.deepEquals(value, copy) && !hasContainerState(value);
    }

    /** A plain class with {@code equals} defines its state itself. */
    private static boolean hasContainerState(@Nullable Object value) {
        return switch (value) {
            case null -> false;
            case Collection<?> collection ->
                ContainerState.hasOwnState(value)
                        || collection.stream().anyMatch(ReadBackComparison::hasContainerState);
            case Map<?, ?> map ->
                ContainerState.hasOwnState(value)
                        || map.values().stream().anyMatch(ReadBackComparison::hasContainerState);
            case Object[] array -> hasContainerState(Arrays.asList(array));
            case Optional<?> optional -> hasContainerState(optional.orElse(null));
            case Record record ->
                !JsonCodec.isPlain(record.getClass())
                        && STATE_FIELDS.get(record.getClass()).stream()
                                .anyMatch(state -> hasContainerState(state.field.getValue(record)));
            default -> false;
        };
    }

    private @Nullable String compareContainerState(Object value, Object copy, JavaType declaredType) {
        Class<?> type = value.getClass();
        if (!ContainerState.hasOwnState(value)) {
            return null;
        } else if (ContainerState.losesComparator(value, copy, declaredType)) {
            return "the comparator of a " + type.getSimpleName();
        } else if (StoredKind.isJdkClass(type)) {
            return null;
        } else if (type == copy.getClass()) {
            return visitedObjects.add(value) ? findLostField(value, copy) : null;
        }
        // The fields of any other class, such as a library's immutable list, hold its elements.
        return ContainerState.extendsJdkContainer(type)
                        && !STATE_FIELDS.get(type).isEmpty()
                ? "the fields of " + type.getSimpleName()
                : null;
    }

    private @Nullable String findLostState(@Nullable Object value, @Nullable Object copy, JavaType declaredType) {
        if (copy instanceof JsonNode || isSameValue(value, copy)) {
            return null;
        } else if (value == null || copy == null) {
            Object present = value == null ? Objects.requireNonNull(copy) : value;
            return EMPTY_OPTIONALS.contains(present) ? null : present.getClass().getSimpleName();
        }
        Class<?> type = value.getClass();
        if (type != copy.getClass() && (value instanceof PriorityQueue || value instanceof PriorityBlockingQueue)) {
            return type.getSimpleName();
        }
        boolean isUnordered = value instanceof Set && !declaredType.isTypeOrSubTypeOf(SequencedCollection.class);
        List<?> elements = listElements(value, isUnordered);
        List<?> copiedElements = listElements(copy, isUnordered);
        if (elements != null && copiedElements != null) {
            String lostState = elements.size() == copiedElements.size()
                    ? findLostElement(elements, copiedElements, StoredKind.getContentType(declaredType))
                    : type.getSimpleName();
            return lostState != null ? lostState : compareContainerState(value, copy, declaredType);
        } else if (type != copy.getClass()) {
            return isUntyped(copy) ? null : type.getSimpleName();
        } else if (StoredKind.classifyClass(type) != StoredKind.OBJECT) {
            return isSameScalar(value, copy) ? null : type.getSimpleName();
        }
        return visitedObjects.add(value) ? findLostField(value, copy) : null;
    }

    private @Nullable String findLostElement(List<?> elements, List<?> copiedElements, JavaType elementType) {
        String lostState = null;
        for (int index = 0; index < elements.size() && lostState == null; index++) {
            lostState = findLostState(elements.get(index), copiedElements.get(index), elementType);
        }
        return lostState;
    }

    private @Nullable String findLostField(Object owner, Object copiedOwner) {
        for (StateField state : STATE_FIELDS.get(owner.getClass())) {
            Object value = state.field.getValue(owner);
            Object copy = state.field.getValue(copiedOwner);
            boolean wasInHelperField = isInHelperField;
            isInHelperField |= state.isHelper;
            boolean differs = !(state.equatesEmpty && isEmpty(value) && isEmpty(copy))
                    && findLostState(value, copy, state.field.getType()) != null;
            isInHelperField = wasInHelperField;
            if (differs) {
                return state.field.getDeclaringClass().getSimpleName() + "." + state.field.getName();
            }
        }
        return null;
    }

    /**
     * Requires unequal objects of one class. They differ unless their state is known to be the same, or they are
     * helpers without {@code equals}, such as formatters and locks. A {@link Pattern} is a value in any field.
     */
    private boolean isSameScalar(Object value, Object copy) {
        if (value instanceof BigDecimal number) {
            return number.compareTo((BigDecimal) copy) == 0;
        } else if (value instanceof Number || value instanceof AtomicBoolean || value instanceof CharSequence) {
            return value.toString().equals(copy.toString());
        } else if (isInHelperField && !(value instanceof Pattern) && !hasOwnEquals(value)) {
            return true;
        } else if (value instanceof Throwable error && copy instanceof Throwable copiedError) {
            // The serialized forms of equal stack traces differ.
            return Objects.equals(error.getMessage(), copiedError.getMessage())
                    && findLostState(
                                    error.getCause(),
                                    copiedError.getCause(),
                                    JsonCodec.MAPPER.constructType(Throwable.class))
                            == null;
        }
        return !hasOwnEquals(value) && (!hasInstanceFields(value.getClass()) || hasSameSerializedForm(value, copy));
    }

    /** An array counts as having one, since {@link Objects#deepEquals} compares its elements. */
    private static boolean hasOwnEquals(Object value) {
        try {
            return value.getClass().isArray()
                    || value.getClass().getMethod("equals", Object.class).getDeclaringClass() != Object.class;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("every class has the method equals", e);
        }
    }

    private static boolean hasInstanceFields(Class<?> type) {
        return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .flatMap(declaringClass -> Stream.of(declaringClass.getDeclaredFields()))
                .anyMatch(field -> !Modifier.isStatic(field.getModifiers()));
    }

    /** The JDK's fields are inaccessible, and its accessors can omit some, such as the initial flags of a pattern. */
    private static boolean hasSameSerializedForm(Object value, Object copy) {
        try {
            return Arrays.equals(serializeObject(value), serializeObject(copy));
        } catch (IOException _) {
            return false; // It is not serializable.
        }
    }

    private static byte[] serializeObject(Object value) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new ObjectOutputStream(bytes)) {
            output.writeObject(value);
        }
        return bytes.toByteArray();
    }

    private static boolean isEmpty(@Nullable Object value) {
        return switch (value) {
            case null -> true;
            case String text -> text.isEmpty();
            case Collection<?> collection -> collection.isEmpty();
            case Map<?, ?> map -> map.isEmpty();
            default -> value.getClass().isArray() && Array.getLength(value) == 0;
        };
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
    private static @Nullable List<?> listElements(Object value, boolean isUnordered) {
        return switch (value) {
            case Object[] array -> Arrays.asList(array);
            case Optional<?> optional -> optional.stream().toList();
            case AtomicReference<?> reference ->
                Stream.ofNullable(reference.get()).toList();
            case Collection<?> set
            when isUnordered ->
                sortByText(set, ReadBackComparison::encodeElement).toList();
            case Collection<?> collection -> collection.stream().toList();
            case Map<?, ?> map ->
                sortByText(map.entrySet(), entry -> encodeKey(entry.getKey()))
                        .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                        .toList();
            default -> null;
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

    /** Omits the fields for which an annotation says that they are left out, or how they are written. */
    private static List<StateField> listStateFields(Class<?> type) {
        BeanDescription bean = JsonCodec.MAPPER
                ._serializationContext()
                .introspectBeanDescription(JsonCodec.MAPPER.constructType(type));
        Set<String> omittedNames = new HashSet<>(bean.getIgnoredPropertyNames());
        Set<String> emptiableNames = new HashSet<>();
        Set<String> transferredNames = new HashSet<>();
        for (BeanPropertyDefinition property : bean.findProperties()) {
            Annotated accessor = property.getAccessor();
            if (accessor != null
                    && (property.hasConstructorParameter()
                            || !property.hasField()
                            || !Modifier.isFinal(property.getField().getModifiers()))) {
                transferredNames.add(property.getInternalName());
            }
            if (accessor != null && hasAnnotation(accessor, List.of(JsonFormat.class, JsonSerialize.class))) {
                omittedNames.add(property.getInternalName());
            } else if (accessor != null
                    && (hasAnnotation(accessor, List.of(JsonInclude.class, JsonSetter.class))
                            || bean.getClassInfo().hasAnnotation(JsonInclude.class))) {
                emptiableNames.add(property.getInternalName());
            }
        }
        List<StateField> fields = new ArrayList<>();
        for (AnnotatedField field : bean.getClassInfo().fields()) {
            if (!Modifier.isTransient(field.getModifiers())
                    && !StoredKind.isJdkClass(field.getDeclaringClass())
                    && !omittedNames.contains(field.getName())
                    && !hasAnnotation(field, List.of(JsonIgnore.class, JsonBackReference.class))
                    && field.getAnnotated().trySetAccessible()) {
                fields.add(new StateField(
                        field, emptiableNames.contains(field.getName()), !transferredNames.contains(field.getName())));
            }
        }
        return List.copyOf(fields);
    }

    private static boolean hasAnnotation(Annotated annotated, List<Class<? extends Annotation>> annotations) {
        return annotations.stream().anyMatch(annotated::hasAnnotation);
    }
}
