package dev.untaint.runtime.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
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
import tools.jackson.databind.node.ObjectNode;

/**
 * Carries the members that this version of a type lacks from a stored value to the value that replaces it. A member
 * keeps its path, or moves with an array element that is unchanged. Confined to one call of {@link #copy}.
 */
public final class UnknownMembers {
    private record Member(ObjectNode target, JsonNode value) {}

    private static final ObjectReader TREE_READER = JsonCodec.MAPPER
            .reader()
            .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    /** Reports each member that no annotation names, whatever {@code ignoreUnknown} says. */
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
            })
            .build();

    private final Map<String, List<Member>> membersByName = new LinkedHashMap<>();

    /** The members of changed array elements. Such an element has no identity, so it cannot get them back. */
    private final Set<String> lostNames = new TreeSet<>();

    private UnknownMembers() {}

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
            UnknownMembers members = new UnknownMembers();
            members.collect(readTree(storedJson), readTree(knownJson), target);
            if (!members.lostNames.isEmpty()) {
                members.lostNames.retainAll(listUndeclaredNames(storedJson, type));
            }
            if (!members.lostNames.isEmpty()) {
                onLoss.accept(members.lostNames);
            }
            return members.insert(target, json, type);
        } catch (JacksonException _) {
            return json; // The stored value has another type.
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
            stored.forEachEntry((name, value) -> {
                if (known.has(name)) {
                    collect(value, known.get(name), object.path(name));
                } else if (!object.has(name)) {
                    membersByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Member(object, value));
                }
            });
        } else if (stored.isArray() && stored.size() == known.size() && target instanceof ArrayNode array) {
            collectInElements(stored, known, array);
        }
    }

    private void collectInElements(JsonNode stored, JsonNode known, ArrayNode target) {
        int[] knownIndexes = findKnownIndexes(stored, known);
        Map<JsonNode, Queue<Integer>> targetIndexes = indexElements(target);
        Map<JsonNode, Set<JsonNode>> variants = new HashMap<>();
        List<Integer> changedIndexes = new ArrayList<>();
        for (int index = 0; index < stored.size(); index++) {
            JsonNode element = known.get(knownIndexes[index]);
            variants.computeIfAbsent(element, _ -> new HashSet<>()).add(stored.get(index));
            Integer targetIndex =
                    targetIndexes.getOrDefault(element, new ArrayDeque<>()).poll();
            if (targetIndex == null) {
                changedIndexes.add(index);
            } else {
                collect(stored.get(index), element, target.get(targetIndex));
            }
        }
        boolean hasNewElement = target.size() > stored.size() - changedIndexes.size();
        for (int index : changedIndexes) {
            JsonNode element = known.get(knownIndexes[index]);
            // Otherwise the element was removed. Of several that this version cannot tell apart, any may have been.
            if (hasNewElement
                    || (targetIndexes.containsKey(element)
                            && variants.getOrDefault(element, Set.of()).size() > 1)) {
                UnknownMembers members = new UnknownMembers();
                members.collect(stored.get(index), element, element.deepCopy());
                members.membersByName.forEach((name, values) -> {
                    if (values.stream().anyMatch(member -> !member.value.isNull())) {
                        lostNames.add(name);
                    }
                });
            }
        }
    }

    /**
     * Returns the index in {@code known} of each stored element. A set is sorted, so unknown members can reorder it.
     */
    private static int[] findKnownIndexes(JsonNode stored, JsonNode known) {
        Map<JsonNode, Queue<Integer>> indexes = indexElements(known);
        int[] knownIndexes = new int[stored.size()];
        Arrays.setAll(knownIndexes, index -> {
            JsonNode element = stored.get(index).deepCopy();
            retainMembers(element, known.get(index));
            Integer knownIndex =
                    indexes.getOrDefault(element, new ArrayDeque<>()).poll();
            return knownIndex == null ? index : knownIndex;
        });
        return knownIndexes;
    }

    private static void retainMembers(JsonNode node, JsonNode template) {
        if (node instanceof ObjectNode object && template.isObject()) {
            object.retain(template.propertyNames());
            object.forEachEntry((name, value) -> retainMembers(value, template.path(name)));
        }
    }

    private static Map<JsonNode, Queue<Integer>> indexElements(JsonNode array) {
        Map<JsonNode, Queue<Integer>> indexes = new HashMap<>();
        for (int index = 0; index < array.size(); index++) {
            indexes.computeIfAbsent(array.get(index), _ -> new ArrayDeque<>()).add(index);
        }
        return indexes;
    }

    /** Leaves out each name that this version reads but does not write, such as an alias. */
    private byte[] insert(JsonNode root, byte[] json, Class<?> type) {
        byte[] expectedJson = encodeAgain(json, type);
        byte[] result = json;
        for (Map.Entry<String, List<Member>> entry : membersByName.entrySet()) {
            entry.getValue().forEach(member -> member.target.set(entry.getKey(), member.value));
            byte[] candidate = JsonCodec.encode(root);
            if (readsAs(candidate, expectedJson, type)) {
                result = candidate;
            } else {
                entry.getValue().forEach(member -> member.target.remove(entry.getKey()));
            }
        }
        return result;
    }

    private static boolean readsAs(byte[] json, byte[] expectedJson, Class<?> type) {
        try {
            return Arrays.equals(encodeAgain(json, type), expectedJson);
        } catch (JacksonException _) {
            return false;
        }
    }

    private static byte[] encodeAgain(byte[] json, Class<?> type) {
        return StoredJson.encode(JsonCodec.decode(json, type), type);
    }

    private static JsonNode readTree(byte[] json) {
        return TREE_READER.readTree(JsonCodec.decodeText(json));
    }
}
