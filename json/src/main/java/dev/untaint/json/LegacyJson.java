package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/** Inspects the values that releases before canonical JSON have stored, with the accessors' mapping. Thread-safe. */
public final class LegacyJson {
    /** {@code path} has the names that lead to a member. An array adds no name. */
    private record Occurrence(List<String> path, boolean isNull) {}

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

    private LegacyJson() {}

    /** Returns whether {@code json} reads as {@code value}, by the members that this version of {@code type} has. */
    public static boolean readsAs(byte[] json, Object value, Class<?> type) {
        try {
            byte[] actualJson = StoredJson.encode(value, type);
            return Arrays.equals(json, actualJson)
                    || Arrays.equals(encodeAgain(json, type), encodeAgain(actualJson, type));
        } catch (JacksonException _) {
            return false;
        }
    }

    /**
     * Returns the members of {@code json} that decoding drops, unless {@code type} ignores them by name. A null counts
     * too, since a missing member can read as its initializer's value. One that a getter derives is not dropped.
     */
    public static Set<String> listDroppedNames(byte[] json, Class<?> type) {
        try {
            Set<String> undeclaredNames = listUndeclaredNames(json, type);
            Set<String> names = new TreeSet<>();
            if (!undeclaredNames.isEmpty()) {
                Map<Occurrence, Integer> droppedCounts = new HashMap<>();
                countMembers(readTree(json), List.of(), 1, droppedCounts);
                countMembers(readTree(encodeAgain(json, type)), List.of(), -1, droppedCounts);
                droppedCounts.forEach((occurrence, count) -> {
                    if (count > 0 && undeclaredNames.contains(occurrence.path.getLast())) {
                        names.add(occurrence.path.getLast());
                    }
                });
            }
            return names;
        } catch (JacksonException _) {
            return Set.of(); // Decoding reports the failure.
        }
    }

    private static void countMembers(JsonNode node, List<String> path, int increment, Map<Occurrence, Integer> counts) {
        if (node.isArray()) {
            node.forEach(element -> countMembers(element, path, increment, counts));
        }
        node.forEachEntry((name, value) -> {
            List<String> memberPath = new ArrayList<>(path);
            memberPath.add(name);
            counts.merge(new Occurrence(memberPath, value.isNull()), increment, Integer::sum);
            countMembers(value, memberPath, increment, counts);
        });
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

    private static byte[] encodeAgain(byte[] json, Class<?> type) {
        return StoredJson.encode(JsonCodec.decode(json, type), type);
    }

    private static JsonNode readTree(byte[] json) {
        return JsonCodec.MAPPER.readTree(JsonCodec.decodeText(json));
    }
}
