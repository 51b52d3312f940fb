package dev.untaint.runtime.json;

import dev.untaint.runtime.json.StoredClass.Member;
import java.lang.reflect.Array;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.AnnotatedField;

/** Reads one value of canonical JSON, and records the source of each object. Not thread-safe. */
final class CanonicalReader {
    /**
     * What an object was decoded from.
     *
     * @param knownJson the encoding of its fields after the decoding, or null if that is {@code storedJson}
     * @param unknownMembers the JSON of the members that its class lacks, by name
     * @param typeId its stored type id, if its class has another one
     */
    record Source(
            Class<?> type,
            CharSequence storedJson,
            @Nullable String knownJson,
            Map<String, String> unknownMembers,
            @Nullable String typeId) {}

    /** The sources that have unknown members. */
    final List<Source> partialSources = new ArrayList<>();

    /** The members that any write would drop, because their objects are equal elements of a set in this version. */
    final Set<String> droppedNames = new TreeSet<>();

    private final IdentityHashMap<Object, Source> sources;
    private final Deque<Object> enclosingObjects = new ArrayDeque<>();
    private final String json;
    private final JsonParser parser;

    CanonicalReader(IdentityHashMap<Object, Source> sources, String json, JsonParser parser) {
        this.sources = sources;
        this.json = json;
        this.parser = parser;
    }

    /** Reads from the parser's current token to the value's last one. */
    @Nullable Object readValue(JavaType type, @Nullable Member member) {
        AnnotatedField field = member == null ? null : member.field();
        if (parser.hasToken(JsonToken.VALUE_NULL) || !Subtypes.isPolymorphic(type, field)) {
            return readContent(type, member);
        }
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
            return readContent(Subtypes.resolveTypeId("", type, field), member); // Only a defaultImpl matches.
        }
        String typeId = String.valueOf(parser.nextStringValue());
        JavaType subtype = Subtypes.resolveTypeId(typeId, type, field);
        parser.nextToken();
        Object value = readContent(subtype, StoredKind.classifyType(subtype) == StoredKind.OBJECT ? member : null);
        parser.nextToken();
        requireToken(JsonToken.END_ARRAY, type);
        if (value != null && !typeId.equals(Subtypes.getTypeId(value, type, field))) {
            sources.computeIfPresent(
                    value,
                    (_, source) -> new Source(
                            source.type, source.storedJson, source.knownJson, source.unknownMembers, typeId));
        }
        return value;
    }

    private @Nullable Object readContent(JavaType type, @Nullable Member member) {
        boolean isNull = parser.hasToken(JsonToken.VALUE_NULL);
        return switch (StoredKind.classifyType(type)) {
            case SCALAR -> isNull ? JsonCodec.MAPPER.readValue("null", type) : parser.readValueAs(type);
            case REFERENCE -> {
                Object content = readValue(StoredKind.getContentType(type), member);
                yield type.hasRawClass(Optional.class) ? Optional.ofNullable(content) : new AtomicReference<>(content);
            }
            case ARRAY ->
                isNull
                        ? null
                        : readElements(type, member).toArray((Object[])
                                Array.newInstance(type.getRawClass().componentType(), 0));
            case COLLECTION -> isNull ? null : readElements(type, member);
            case MAP -> isNull ? null : readMap(type, member);
            case OBJECT -> isNull ? null : readObject(type);
        };
    }

    private Collection<@Nullable Object> readElements(JavaType type, @Nullable Member member) {
        requireToken(JsonToken.START_ARRAY, type);
        Collection<@Nullable Object> elements;
        if (type.isArrayType() || type.isTypeOrSuperTypeOf(ArrayList.class)) {
            elements = new ArrayList<>();
        } else if (type.isTypeOrSuperTypeOf(LinkedHashSet.class)) {
            elements = new LinkedHashSet<>();
        } else {
            elements = JsonCodec.MAPPER.readValue("[]", type);
        }
        int firstSourceIndex = partialSources.size();
        boolean hasDuplicates = false;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            hasDuplicates |= !elements.add(readValue(StoredKind.getContentType(type), member));
        }
        if (hasDuplicates) {
            partialSources
                    .subList(firstSourceIndex, partialSources.size())
                    .forEach(source -> droppedNames.addAll(source.unknownMembers.keySet()));
        }
        return elements;
    }

    private Map<Object, @Nullable Object> readMap(JavaType type, @Nullable Member member) {
        requireToken(JsonToken.START_OBJECT, type);
        Map<Object, @Nullable Object> map = new LinkedHashMap<>();
        if (!type.isTypeOrSuperTypeOf(LinkedHashMap.class)) {
            map = JsonCodec.MAPPER.readValue("{}", type);
        }
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            map.put(readKey(name, type.getKeyType()), readValue(type.getContentType(), member));
        }
        return map;
    }

    static Object readKey(String name, JavaType keyType) {
        if (keyType.isTypeOrSuperTypeOf(String.class)) {
            return name;
        }
        JavaType mapType = JsonCodec.MAPPER
                .getTypeFactory()
                .constructMapType(Map.class, keyType, JsonCodec.MAPPER.constructType(Integer.class));
        Map<Object, Integer> map = JsonCodec.MAPPER.convertValue(Map.of(name, 0), mapType);
        return map.keySet().iterator().next();
    }

    private Object readObject(JavaType type) {
        if (parser.currentToken().isScalarValue()) {
            return parser.readValueAs(type);
        }
        requireToken(JsonToken.START_OBJECT, type);
        int startOffset = getTokenOffset();
        StoredClass storedClass = StoredClass.describeType(type);
        if (!type.isRecordType()) {
            enclosingObjects.push(createPlainObject(storedClass));
        }
        Map<String, @Nullable Object> values = new HashMap<>();
        Map<String, String> unknownMembers = new HashMap<>();
        boolean isExact = true;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            Member member = storedClass.membersByName.get(name);
            isExact &= member != null && member.name().equals(name);
            if (member != null) {
                values.put(member.field().getName(), readValue(member.type(), member));
            } else {
                unknownMembers.put(name, readRawValue());
            }
        }
        unknownMembers.keySet().removeAll(storedClass.ignoredNames);
        Object value = type.isRecordType() ? storedClass.createInstance(values) : enclosingObjects.pop();
        for (Member member : storedClass.members) {
            Object memberValue = values.getOrDefault(member.field().getName(), member.zeroValue());
            if (type.isRecordType()) {
                isExact &= Objects.equals(memberValue, member.field().getValue(value));
            } else {
                member.field().setValue(value, memberValue);
            }
        }
        var source = new Source(
                value.getClass(),
                CharBuffer.wrap(json, startOffset, getTokenOffset() + 1),
                isExact
                        ? null
                        : CanonicalWriter.joinMembers(new CanonicalWriter(sources).writeMembers(value, storedClass)),
                Map.copyOf(unknownMembers),
                null);
        sources.put(value, source);
        if (!unknownMembers.isEmpty()) {
            partialSources.add(source);
        }
        return value;
    }

    private Object createPlainObject(StoredClass storedClass) {
        Object value = storedClass.createInstance(new HashMap<>());
        for (AnnotatedField field : storedClass.backReferences) {
            enclosingObjects.stream()
                    .filter(field.getRawType()::isInstance)
                    .findFirst()
                    .ifPresent(owner -> field.setValue(value, owner));
        }
        return value;
    }

    private String readRawValue() {
        int startOffset = getTokenOffset();
        parser.skipChildren().finishToken();
        return json.substring(startOffset, (int) parser.currentLocation().getCharOffset());
    }

    private int getTokenOffset() {
        return (int) parser.currentTokenLocation().getCharOffset();
    }

    private void requireToken(JsonToken expected, JavaType type) {
        if (!parser.hasToken(expected)) {
            throw new UnstorableValueException("expected %s for %s, but found %s"
                    .formatted(expected, type.getRawClass().getSimpleName(), parser.currentToken()));
        }
    }
}
