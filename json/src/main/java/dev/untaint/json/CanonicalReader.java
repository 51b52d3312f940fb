package dev.untaint.json;

import dev.untaint.json.StoredClass.Member;
import java.lang.reflect.Array;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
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
import tools.jackson.databind.introspect.AnnotatedField;

/** Reads one value of canonical JSON, and records the source of each object. Not thread-safe. */
final class CanonicalReader {
    /**
     * What an object was decoded from.
     *
     * @param knownJson the encoding of its fields after the decoding, or null if that is {@code storedJson}
     * @param unknownMembers the JSON of the members that its class lacks, by name
     * @param typeId its stored type id, if its class has another one
     * @param isImported no {@link CanonicalWriter} has chosen the order of its members
     */
    record Source(
            Class<?> type,
            CharSequence storedJson,
            @Nullable String knownJson,
            Map<String, String> unknownMembers,
            @Nullable String typeId,
            boolean isImported) {
        /** Returns whether the fields had the JSON that {@code output} has from {@code start} on. */
        boolean matchesFields(StringBuilder output, int start) {
            String json = knownJson == null ? storedJson.toString() : knownJson;
            return output.length() - start == json.length()
                    && output.substring(start).equals(json);
        }
    }

    /** The sources that have unknown members. */
    final List<Source> partialSources = new ArrayList<>();

    /** The members that any write would drop, because their objects are equal elements of a set in this version. */
    final Set<String> droppedNames = new TreeSet<>();

    private final @Nullable Map<Object, Source> sources;
    private final Deque<Object> enclosingObjects = new ArrayDeque<>(0);
    private final String json;
    private final JsonParser parser;
    private final boolean isImported;

    /** The reader adds to {@code sources}, which is by identity, unless that is null. */
    CanonicalReader(@Nullable Map<Object, Source> sources, String json, JsonParser parser, boolean isImported) {
        this.sources = sources;
        this.json = json;
        this.parser = parser;
        this.isImported = isImported;
    }

    /** Reads from the parser's current token to the value's last one. */
    @Nullable Object readValue(StoredType type) {
        if (!type.isPolymorphic || parser.hasToken(JsonToken.VALUE_NULL)) {
            return readContent(type);
        }
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
            return readContent(type.resolveSubtype("")); // Only a defaultImpl matches.
        }
        String typeId = String.valueOf(parser.nextStringValue());
        StoredType subtype = type.resolveSubtype(typeId);
        parser.nextToken();
        Object value = readContent(subtype);
        parser.nextToken();
        requireToken(JsonToken.END_ARRAY, type);
        if (sources != null && value != null && !typeId.equals(type.getTypeId(value))) {
            sources.computeIfPresent(
                    value,
                    (_, source) -> new Source(
                            source.type,
                            source.storedJson,
                            source.knownJson,
                            source.unknownMembers,
                            typeId,
                            isImported));
        }
        return value;
    }

    private @Nullable Object readContent(StoredType type) {
        boolean isNull = parser.hasToken(JsonToken.VALUE_NULL);
        return switch (type.kind) {
            case SCALAR -> StoredScalars.readScalar(parser, type);
            case REFERENCE -> {
                Object content = readValue(type.getContentType());
                yield type.rawClass == Optional.class ? Optional.ofNullable(content) : new AtomicReference<>(content);
            }
            case ARRAY ->
                isNull
                        ? null
                        : readElements(type).toArray((Object[]) Array.newInstance(type.rawClass.componentType(), 0));
            case COLLECTION -> isNull ? null : readElements(type);
            case MAP -> isNull ? null : readMap(type);
            case OBJECT -> isNull ? null : readObject(type);
        };
    }

    static Collection<@Nullable Object> createCollection(StoredType type) {
        if (type.kind == StoredKind.ARRAY || type.rawClass.isAssignableFrom(ArrayList.class)) {
            return new ArrayList<>();
        }
        return type.rawClass.isAssignableFrom(LinkedHashSet.class)
                ? new LinkedHashSet<>()
                : JsonCodec.MAPPER.readValue("[]", type.javaType);
    }

    static Map<Object, @Nullable Object> createMap(StoredType type) {
        return type.rawClass.isAssignableFrom(LinkedHashMap.class)
                ? new LinkedHashMap<>()
                : JsonCodec.MAPPER.readValue("{}", type.javaType);
    }

    private Collection<@Nullable Object> readElements(StoredType type) {
        requireToken(JsonToken.START_ARRAY, type);
        Collection<@Nullable Object> elements = createCollection(type);
        int firstSourceIndex = partialSources.size();
        boolean hasDuplicates = false;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            hasDuplicates |= !elements.add(readValue(type.getContentType()));
        }
        if (hasDuplicates) {
            partialSources
                    .subList(firstSourceIndex, partialSources.size())
                    .forEach(source -> droppedNames.addAll(source.unknownMembers.keySet()));
        }
        return elements;
    }

    private Map<Object, @Nullable Object> readMap(StoredType type) {
        requireToken(JsonToken.START_OBJECT, type);
        Map<Object, @Nullable Object> map = createMap(type);
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            map.put(StoredScalars.parseKey(name, type.javaType.getKeyType()), readValue(type.getContentType()));
        }
        return map;
    }

    private Object readObject(StoredType type) {
        if (parser.currentToken().isScalarValue()) {
            return parser.readValueAs(type.javaType);
        }
        requireToken(JsonToken.START_OBJECT, type);
        int startOffset = sources == null ? 0 : getTokenOffset(parser);
        StoredClass storedClass = type.getStoredClass();
        if (!storedClass.isRecord) {
            enclosingObjects.push(createPlainObject(storedClass));
        }
        @Nullable Object[] values = storedClass.createZeroValues();
        Map<String, String> unknownMembers = Map.of();
        boolean isExact = true;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            Member member = storedClass.membersByName.get(name);
            isExact &= member != null && member.name().equals(name);
            if (member != null) {
                values[member.index()] = readValue(member.type());
            } else if (storedClass.ignoredNames.contains(name)) {
                parser.skipChildren();
            } else {
                unknownMembers = unknownMembers.isEmpty() ? new HashMap<>() : unknownMembers;
                unknownMembers.put(name, readRawValue(parser, json));
            }
        }
        Object value = storedClass.isRecord ? storedClass.createInstance(values) : enclosingObjects.pop();
        for (Member member : storedClass.members) {
            if (!storedClass.isRecord) {
                member.field().setValue(value, values[member.index()]);
            } else if (sources != null) {
                isExact &= Objects.equals(values[member.index()], member.field().getValue(value));
            }
        }
        if (sources != null) {
            var source = new Source(
                    value.getClass(),
                    CharBuffer.wrap(json, startOffset, getTokenOffset(parser) + 1),
                    isExact ? null : new CanonicalWriter(sources, null, false).writeOwnMembers(value, storedClass),
                    unknownMembers,
                    null,
                    isImported);
            sources.put(value, source);
            if (!unknownMembers.isEmpty()) {
                partialSources.add(source);
            }
        }
        return value;
    }

    private Object createPlainObject(StoredClass storedClass) {
        Object value = storedClass.createInstance();
        for (AnnotatedField field : storedClass.backReferences) {
            enclosingObjects.stream()
                    .filter(field.getRawType()::isInstance)
                    .findFirst()
                    .ifPresent(owner -> field.setValue(value, owner));
        }
        return value;
    }

    /** Returns the text of the current value of {@code parser}, which reads {@code json}. */
    static String readRawValue(JsonParser parser, String json) {
        int startOffset = getTokenOffset(parser);
        parser.skipChildren().finishToken();
        return json.substring(startOffset, (int) parser.currentLocation().getCharOffset());
    }

    private static int getTokenOffset(JsonParser parser) {
        return (int) parser.currentTokenLocation().getCharOffset();
    }

    private void requireToken(JsonToken expected, StoredType type) {
        if (!parser.hasToken(expected)) {
            throw new UnstorableValueException("expected %s for %s, but found %s"
                    .formatted(expected, type.rawClass.getSimpleName(), parser.currentToken()));
        }
    }
}
