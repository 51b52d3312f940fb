package dev.untaint.runtime.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Carries the members that this version of a type lacks from a stored value to the value that replaces it. A member
 * keeps its path, or moves with an unchanged element within its array. Confined to one call of {@link #copy}.
 */
public final class UnknownMembers {
    private record Member(ObjectNode target, JsonNode stored, String name) {
        /** Restores its position too, since a later version may resume the call and must write the same bytes. */
        void insert() {
            Map<String, JsonNode> laterMembers = new LinkedHashMap<>();
            Set<String> earlierNames = stored.propertyNames().stream()
                    .takeWhile(other -> !other.equals(name))
                    .collect(Collectors.toSet());
            target.forEachEntry((other, value) -> {
                if (earlierNames.contains(other)) {
                    laterMembers.clear();
                } else {
                    laterMembers.put(other, value);
                }
            });
            target.remove(laterMembers.keySet()).set(name, stored.get(name)).setAll(laterMembers);
        }
    }

    /** A stored object that has changed or left its path. {@code known} is what this version reads of it. */
    private record DisplacedObject(JsonNode stored, JsonNode known) {}

    private static final ObjectReader TREE_READER =
            JsonCodec.MAPPER.readerFor(JsonNode.class).without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    /**
     * Reports each member that no annotation names, whatever {@code ignoreUnknown} says. Writes each member, whatever
     * {@code @JsonInclude} says.
     */
    private static final JsonMapper NAMING_MAPPER = JsonCodec.MAPPER
            .rebuild()
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .annotationIntrospector(new JacksonAnnotationIntrospector() {
                private static final long serialVersionUID = 1;

                @Override
                public JsonIgnoreProperties.Value findPropertyIgnoralByName(
                        MapperConfig<?> config, Annotated annotated) {
                    return super.findPropertyIgnoralByName(config, annotated).withoutIgnoreUnknown();
                }

                @Override
                public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
                    return JsonInclude.Value.empty();
                }
            })
            .build();

    private final Map<String, List<Member>> membersByName = new LinkedHashMap<>();

    /** The members of changed array elements. Such an element has no identity, so it cannot get them back. */
    private final Set<String> lostNames = new TreeSet<>();

    private final List<DisplacedObject> displacedObjects = new ArrayList<>();

    /** The names in removed array elements whose known form is not certain. */
    private final Set<String> unmatchedNames = new HashSet<>();

    /** The objects of the new value that differ from the stored one at their path, if there is one. */
    private final Set<JsonNode> changedObjects = new HashSet<>();

    /** The known names of each object that has left its path or its array. */
    private final Set<Set<String>> removedObjectNames = new HashSet<>();

    private boolean hasNewObject;

    /** The stored form of each unchanged array whose elements cannot be matched one by one. */
    private final IdentityHashMap<ArrayNode, JsonNode> restoredArrays = new IdentityHashMap<>();

    private final byte[] storedJson;
    private final Class<?> type;
    private @Nullable Set<String> undeclaredNames;

    private UnknownMembers(byte[] storedJson, Class<?> type) {
        this.storedJson = storedJson;
        this.type = type;
    }

    /**
     * Returns {@code json}, which encodes a {@code type}, with the unknown members of {@code storedJson}.
     *
     * @param onLoss gets the names that cannot be kept, except those that {@code @JsonIgnoreProperties} names
     */
    public static byte[] copy(byte[] storedJson, byte[] json, Class<?> type, Consumer<Set<String>> onLoss) {
        if (EarlierMapping.isEnabled()) {
            return json;
        }
        try {
            byte[] knownJson = encodeAgain(storedJson, type);
            if (Arrays.equals(knownJson, storedJson)) {
                return json;
            }
            JsonNode target = readTree(json);
            UnknownMembers members = new UnknownMembers(storedJson, type);
            members.collect(readTree(storedJson), readTree(knownJson), target);
            members.collectInDisplacedObjects(
                    members.removedObjectNames.isEmpty() ? Set.of() : listOmittedNames(List.of(knownJson, json), type));
            List<String> lostNames = members.retainUndeclared(members.lostNames);
            if (!lostNames.isEmpty()) {
                onLoss.accept(new TreeSet<>(lostNames));
            }
            return members.insert(target, json);
        } catch (JacksonException _) {
            return json; // The stored value has another type.
        }
    }

    /** Returns the names that {@code @JsonInclude} has omitted from some object of {@code documents}. */
    private static Set<String> listOmittedNames(List<byte[]> documents, Class<?> type) {
        Map<String, Integer> counts = new HashMap<>();
        for (byte[] json : documents) {
            try {
                countNames(readTree(JsonCodec.encode(JsonCodec.decode(json, type), NAMING_MAPPER.writer())), 1, counts);
                countNames(readTree(json), -1, counts);
            } catch (JacksonException _) {
                // A serializer cannot write a value that the annotation always omits.
            }
        }
        counts.values().removeIf(count -> count <= 0);
        return counts.keySet();
    }

    private static void countNames(JsonNode node, int increment, Map<String, Integer> counts) {
        node.propertyNames().forEach(name -> counts.merge(name, increment, Integer::sum));
        node.forEach(child -> countNames(child, increment, counts));
    }

    /**
     * Returns the members of {@code json} that decoding drops, unless {@code type} ignores them by name. A null counts
     * too, since a missing member can read as its initializer's value.
     */
    public static Set<String> listDroppedNames(byte[] json, Class<?> type) {
        try {
            Set<String> names = new TreeSet<>(listUndeclaredNames(json, type));
            if (!names.isEmpty()) {
                JsonNode stored = readTree(json);
                JsonNode known = readTree(encodeAgain(json, type));
                List<String> nonNullNames = listUnknownNames(stored, known);
                Map<String, Integer> droppedCounts = new HashMap<>();
                countNames(stored, 1, droppedCounts);
                countNames(known, -1, droppedCounts);
                names.removeIf(name -> !nonNullNames.contains(name) && droppedCounts.getOrDefault(name, 0) <= 0);
            }
            return names;
        } catch (JacksonException _) {
            return Set.of(); // Decoding reports the failure.
        }
    }

    private static Set<String> listUndeclaredNames(byte[] json, Class<?> type) {
        Set<String> names = new HashSet<>();
        NAMING_MAPPER
                .readerFor(type)
                .withHandler(new DeserializationProblemHandler() {
                    @Override
                    public boolean handleUnknownProperty(
                            DeserializationContext context,
                            JsonParser parser,
                            ValueDeserializer<?> deserializer,
                            Object bean,
                            String name) {
                        names.add(name);
                        parser.skipChildren();
                        return true;
                    }
                })
                .readValue(JsonCodec.decodeText(json));
        return names;
    }

    private void collect(JsonNode stored, JsonNode known, JsonNode target) {
        if (stored.isObject() && known.isObject() && target instanceof ObjectNode object) {
            if (!object.equals(known)) {
                changedObjects.add(object);
                displacedObjects.add(new DisplacedObject(stored, known));
            }
            object.forEachEntry((name, value) -> {
                if (!stored.has(name) || !known.has(name)) {
                    addNewObjects(value);
                }
            });
            stored.forEachEntry((name, value) -> {
                if (known.has(name)) {
                    collect(value, known.get(name), object.path(name));
                } else if (!object.has(name)) {
                    membersByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Member(object, stored, name));
                }
            });
        } else if (stored.isArray() && known.isArray()) {
            collectInElements(
                    stored, known, target instanceof ArrayNode array ? array : JsonCodec.MAPPER.createArrayNode());
        } else {
            addNewObjects(target);
            if (stored.isObject() && known.isObject()) {
                addRemovedObject(new DisplacedObject(stored, known));
            }
        }
    }

    private void collectInElements(JsonNode stored, JsonNode known, ArrayNode target) {
        List<@Nullable JsonNode> knownElements = ElementMatcher.matchElements(stored, known);
        if (knownElements.contains(null)
                && known.equals(target)
                && !retainUndeclared(listNames(stored)).isEmpty()) {
            restoredArrays.put(target, stored);
            return;
        }
        Map<JsonNode, Queue<JsonNode>> unmatchedTargets = new LinkedHashMap<>();
        target.forEach(element -> unmatchedTargets
                .computeIfAbsent(element, _ -> new ArrayDeque<>())
                .add(element));
        Map<JsonNode, Set<JsonNode>> variants = new HashMap<>();
        Map<Integer, JsonNode> missingElements = new LinkedHashMap<>();
        for (int index = 0; index < stored.size(); index++) {
            JsonNode element = knownElements.get(index);
            if (element == null) {
                (target.isEmpty() ? unmatchedNames : lostNames).addAll(listNames(stored.get(index)));
                continue;
            }
            variants.computeIfAbsent(element, _ -> new HashSet<>()).add(stored.get(index));
            JsonNode match =
                    unmatchedTargets.getOrDefault(element, new ArrayDeque<>()).poll();
            if (match == null) {
                missingElements.put(index, element);
            } else {
                collect(stored.get(index), element, match);
            }
        }
        unmatchedTargets.values().forEach(elements -> elements.forEach(this::addNewObjects));
        boolean hasNewElement = unmatchedTargets.values().stream().anyMatch(elements -> !elements.isEmpty());
        missingElements.forEach((index, element) -> {
            // Of several that this version cannot tell apart, any may have been removed.
            if (hasNewElement
                    || (unmatchedTargets.containsKey(element)
                            && variants.getOrDefault(element, Set.of()).size() > 1)) {
                lostNames.addAll(listUnknownNames(stored.get(index), element));
                removedObjectNames.add(getNames(element));
            } else if (element.isObject()) {
                addRemovedObject(new DisplacedObject(stored.get(index), element));
            } else {
                collect(stored.get(index), element, MissingNode.getInstance());
            }
        });
    }

    private void addRemovedObject(DisplacedObject removed) {
        displacedObjects.add(removed);
        removedObjectNames.add(getNames(removed.known));
        removed.stored.forEachEntry(
                (name, value) -> collect(value, removed.known.path(name), MissingNode.getInstance()));
    }

    private void addNewObjects(JsonNode node) {
        if (node.isObject()) {
            changedObjects.add(node);
            hasNewObject = true;
        }
        node.forEach(this::addNewObjects);
    }

    /**
     * An equal object at another path may be the displaced one or a new one, so no member can follow it. Likewise, any
     * changed object with the names of a removed one may be that object. Objects of one type can differ in
     * {@code omittedNames}.
     */
    private void collectInDisplacedObjects(Set<String> omittedNames) {
        UnaryOperator<Set<String>> removeOmitted = names ->
                names.stream().filter(name -> !omittedNames.contains(name)).collect(Collectors.toSet());
        Set<Set<String>> removedNames =
                removedObjectNames.stream().map(removeOmitted).collect(Collectors.toSet());
        Set<Set<String>> uncertainNames = changedObjects.stream()
                .map(UnknownMembers::getNames)
                .map(removeOmitted)
                .filter(removedNames::contains)
                .collect(Collectors.toSet());
        for (DisplacedObject displaced : displacedObjects) {
            if (changedObjects.contains(displaced.known)
                    || uncertainNames.contains(removeOmitted.apply(getNames(displaced.known)))) {
                lostNames.addAll(listUnknownNames(displaced.stored, displaced.known));
            }
        }
        if (hasNewObject) {
            lostNames.addAll(unmatchedNames);
        }
    }

    private static Set<String> getNames(JsonNode object) {
        return Set.copyOf(object.propertyNames());
    }

    private static List<String> listUnknownNames(JsonNode stored, JsonNode known) {
        Set<List<String>> paths = ElementMatcher.listPaths(stored);
        paths.removeAll(ElementMatcher.listPaths(known));
        return paths.stream().map(List::getLast).toList();
    }

    private static Set<String> listNames(JsonNode node) {
        return Set.copyOf(listUnknownNames(node, MissingNode.getInstance()));
    }

    private List<String> retainUndeclared(Set<String> names) {
        if (undeclaredNames == null && !names.isEmpty()) {
            undeclaredNames = listUndeclaredNames(storedJson, type);
        }
        Set<String> undeclared = undeclaredNames;
        return undeclared == null
                ? List.of()
                : names.stream().filter(undeclared::contains).toList();
    }

    /** Leaves out each name that this version reads but does not write, such as an alias. */
    private byte[] insert(JsonNode root, byte[] json) {
        byte[] expectedJson = encodeAgain(json, type);
        restoredArrays.forEach((target, stored) -> target.removeAll().addAll(stored.values()));
        byte[] result = restoredArrays.isEmpty() ? json : JsonCodec.encode(root);
        for (Map.Entry<String, List<Member>> entry : membersByName.entrySet()) {
            entry.getValue().forEach(Member::insert);
            byte[] candidate = JsonCodec.encode(root);
            if (readsAs(candidate, expectedJson, type)) {
                result = candidate;
            } else {
                entry.getValue().forEach(member -> member.target.remove(entry.getKey()));
            }
        }
        return result;
    }

    static boolean readsAs(byte[] json, byte[] expectedJson, Class<?> type) {
        try {
            return Arrays.equals(encodeAgain(json, type), expectedJson);
        } catch (JacksonException _) {
            return false;
        }
    }

    static byte[] encodeAgain(byte[] json, Class<?> type) {
        return StoredJson.encode(JsonCodec.decode(json, type), type);
    }

    static JsonNode readTree(byte[] json) {
        try (JsonParser parser = new JsonParserDelegate(TREE_READER.createParser(JsonCodec.decodeText(json))) {
            // A BigDecimal keeps all digits, but has no negative zero.
            @Override
            public NumberTypeFP getNumberTypeFP() {
                return getString().equals("-0.0") ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
            }
        }) {
            return TREE_READER.readValue(parser);
        }
    }
}
