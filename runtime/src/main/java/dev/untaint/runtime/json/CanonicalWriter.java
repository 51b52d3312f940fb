package dev.untaint.runtime.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.runtime.json.CanonicalReader.Source;
import dev.untaint.runtime.json.StoredClass.Member;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.introspect.AnnotatedField;

/** Writes one value as canonical JSON. The recursion ends at the parser's nesting limit. Not thread-safe. */
final class CanonicalWriter {
    private record MapEntry(Object key, String json) {}

    /** The stored JSON of the written objects that have a {@link Source}. */
    final Set<String> writtenSources = new HashSet<>();

    /** The classes of the written objects that no reader has returned. */
    final Set<Class<?>> constructedClasses = new HashSet<>();

    /** The {@link StoredSchema} entries of the constructed or changed objects, and of their written members. */
    final Set<Long> changedEntries = new HashSet<>();

    private final IdentityHashMap<Object, Source> sources;
    private int depth;
    private long scalarLength;

    CanonicalWriter(IdentityHashMap<Object, Source> sources) {
        this.sources = sources;
    }

    /** {@code member} holds {@code value}, directly or in containers. It is null for the root. */
    String writeValue(@Nullable Object value, JavaType type, @Nullable Member member) {
        if (value == null) {
            return countLength("null");
        }
        if (++depth > StreamReadConstraints.DEFAULT_MAX_DEPTH) {
            throw new UnstorableValueException(
                    "it has a cycle, or its nesting depth exceeds " + StreamReadConstraints.DEFAULT_MAX_DEPTH);
        }
        AnnotatedField field = member == null ? null : member.field();
        String json;
        if (Subtypes.isPolymorphic(type, field)) {
            Source source = sources.get(value);
            String typeId = source == null || source.typeId() == null
                    ? Subtypes.getTypeId(value, type, field)
                    : source.typeId();
            JavaType subtype = Subtypes.resolveTypeId(typeId, type, field);
            boolean isObject = StoredKind.classifyType(subtype) == StoredKind.OBJECT;
            String content = StoredKind.classifyType(subtype) == StoredKind.COLLECTION
                    ? writeElements((Iterable<?>) value, subtype, type, null)
                    : writeContent(value, subtype, isObject ? member : null);
            json = "[" + quoteName(typeId) + "," + content + "]";
        } else {
            json = writeContent(value, type, member);
        }
        depth--;
        return json;
    }

    private String writeContent(Object value, JavaType type, @Nullable Member member) {
        return switch (StoredKind.classifyType(type)) {
            case SCALAR -> countLength(writeScalar(value, type.getRawClass()));
            case REFERENCE ->
                writeValue(
                        value instanceof Optional<?> optional
                                ? optional.orElse(null)
                                : ((AtomicReference<?>) value).get(),
                        StoredKind.getContentType(type),
                        member);
            case ARRAY -> writeElements(Arrays.asList((Object[]) value), type, type, member);
            case COLLECTION -> writeElements((Iterable<?>) value, type, type, member);
            case MAP -> writeMap((Map<?, ?>) value, type, member);
            case OBJECT -> writeObject(value, type, member);
        };
    }

    private static String writeScalar(Object value, Class<?> type) {
        byte[] json = StoredJson.encodeVerified(value, type);
        if (type == Object.class || type == Number.class || value instanceof JsonNode) {
            json = StoredJson.encode(JsonCodec.decode(json, type), type); // It reads back as other classes.
        }
        return new String(json, UTF_8);
    }

    private String writeElements(Iterable<?> elements, JavaType type, JavaType declaredType, @Nullable Member member) {
        if ((elements instanceof PriorityQueue<?> queue && (queue.comparator() != null || type.isAbstract()))
                || elements instanceof PriorityBlockingQueue) {
            throw new UnstorableValueException(
                    "a priority queue needs the natural order and the declared type PriorityQueue");
        }
        List<SortingSerializer.Entry> entries = new ArrayList<>();
        boolean isSorted = elements instanceof Set && !declaredType.isTypeOrSubTypeOf(SequencedCollection.class);
        for (Object element : elements) {
            String json = writeValue(element, StoredKind.getContentType(type), member);
            boolean isNumber = isSorted && (json.charAt(0) == '-' || Character.isDigit(json.charAt(0)));
            entries.add(new SortingSerializer.Entry(isNumber ? new BigDecimal(json) : null, json));
        }
        if (isSorted) {
            entries.sort(SortingSerializer.ORDER);
        }
        return entries.stream()
                .map(SortingSerializer.Entry::json)
                .collect(Collectors.joining(",", countLength("["), "]"));
    }

    @SuppressWarnings("unchecked")
    private String writeMap(Map<?, ?> map, JavaType type, @Nullable Member member) {
        List<MapEntry> entries = new ArrayList<>();
        map.forEach((key, value) -> entries.add(new MapEntry(
                key,
                countLength(writeKey(key, type.getKeyType())) + ":"
                        + writeValue(value, type.getContentType(), member))));
        if (!type.isTypeOrSubTypeOf(SequencedMap.class)) {
            // The natural order of a service's own class or enum can change with a deployment.
            JavaType keyType = type.getKeyType();
            boolean hasNaturalOrder = keyType.isTypeOrSubTypeOf(Comparable.class)
                    && !keyType.isEnumType()
                    && StoredKind.classifyType(keyType) == StoredKind.SCALAR;
            Comparator<MapEntry> byKey =
                    (entry, other) -> hasNaturalOrder ? ((Comparable<Object>) entry.key).compareTo(other.key) : 0;
            entries.sort(byKey.thenComparing(MapEntry::json));
        }
        return entries.stream().map(MapEntry::json).collect(Collectors.joining(",", countLength("{"), "}"));
    }

    private static String writeKey(@Nullable Object key, JavaType keyType) {
        if (key == null) {
            throw new UnstorableValueException("a map key is null");
        } else if (key instanceof String name) {
            return quoteName(name);
        }
        String name = JsonCodec.MAPPER
                .valueToTree(Map.of(key, 0))
                .propertyNames()
                .iterator()
                .next();
        if (!keyType.isJavaLangObject() && !key.equals(CanonicalReader.readKey(name, keyType))) {
            throw new UnstorableValueException(
                    "the mapping changes a map key of " + key.getClass().getSimpleName());
        }
        return quoteName(name);
    }

    private String writeObject(Object value, JavaType type, @Nullable Member parent) {
        if (value.getClass() != type.getRawClass()) {
            throw new UnstorableValueException("%s is a subtype of %s, which has no @JsonTypeInfo"
                    .formatted(
                            value.getClass().getSimpleName(), type.getRawClass().getSimpleName()));
        }
        StoredClass storedClass = StoredClass.describeType(type);
        String scalar = storedClass.hasSerializer ? findScalarForm(value) : null;
        if (scalar != null) {
            return countLength(scalar);
        }
        SortedMap<String, String> members = writeMembers(value, storedClass);
        Source source = sources.get(value);
        if (source == null) {
            constructedClasses.add(value.getClass());
        } else {
            String storedJson = source.storedJson().toString();
            if (!source.unknownMembers().isEmpty()) {
                writtenSources.add(storedJson);
            }
            if (joinMembers(members).equals(Objects.requireNonNullElse(source.knownJson(), storedJson))) {
                return storedJson;
            }
        }
        changedEntries.add(StoredSchema.computeEntry(parent, ""));
        members.keySet().forEach(name -> changedEntries.add(StoredSchema.computeEntry(parent, name)));
        if (source != null) {
            members.putAll(source.unknownMembers());
        }
        return joinMembers(members);
    }

    SortedMap<String, String> writeMembers(Object value, StoredClass storedClass) {
        SortedMap<String, String> members = new TreeMap<>();
        countLength("{}");
        for (Member member : storedClass.members) {
            Object memberValue = member.field().getValue(value);
            if (!Objects.equals(memberValue, member.zeroValue())) {
                members.put(countLength(member.name()), writeValue(memberValue, member.type(), member));
            }
        }
        return members;
    }

    static String joinMembers(SortedMap<String, String> members) {
        StringJoiner json = new StringJoiner(",", "{", "}");
        members.forEach((name, value) -> json.add(quoteName(name) + ":" + value));
        return json.toString();
    }

    /** Returns what the class's own serializer writes, if that is a scalar that reads back equal. */
    private static @Nullable String findScalarForm(Object value) {
        try {
            byte[] json = JsonCodec.encode(value);
            return json[0] != '{' && json[0] != '[' && value.equals(JsonCodec.decode(json, value.getClass()))
                    ? new String(json, UTF_8)
                    : null;
        } catch (JacksonException _) {
            return null;
        }
    }

    private String countLength(String text) {
        scalarLength += text.length();
        if (scalarLength > BoundedOutput.MAX_BYTES) {
            throw new UnstorableValueException("its size exceeds the limit max_json_bytes: " + BoundedOutput.MAX_BYTES);
        }
        return text;
    }

    private static String quoteName(String name) {
        return new String(JsonCodec.encode(name), UTF_8);
    }
}
