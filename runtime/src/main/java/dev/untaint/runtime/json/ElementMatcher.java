package dev.untaint.runtime.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds what each element of a stored array becomes when this version decodes and encodes it. Its index does not tell:
 * a set is sorted, so unknown members can reorder it, and it drops elements that differ only in those.
 */
final class ElementMatcher {
    private ElementMatcher() {}

    /** Returns the element of {@code known} for each one of {@code stored}, or null where that is not certain. */
    static List<@Nullable JsonNode> matchElements(JsonNode stored, JsonNode known) {
        Set<List<String>> sharedPaths = listPaths(stored);
        sharedPaths.retainAll(listPaths(known));
        Map<Object, List<JsonNode>> storedGroups = groupElements(stored, sharedPaths);
        Map<Object, List<JsonNode>> knownGroups = groupElements(known, sharedPaths);
        Map<Object, JsonNode> matches = new HashMap<>();
        knownGroups.forEach((fingerprint, group) -> {
            if (group.size()
                            == storedGroups.getOrDefault(fingerprint, List.of()).size()
                    && group.stream().allMatch(group.getFirst()::equals)) {
                matches.put(fingerprint, group.getFirst());
            }
        });
        List<@Nullable JsonNode> elements = new ArrayList<>();
        stored.forEach(element -> elements.add(matches.get(createFingerprint(element, List.of(), sharedPaths))));
        return elements;
    }

    /** Returns the names that lead to each member that is not null. An array adds no name. */
    static Set<List<String>> listPaths(JsonNode node) {
        Set<List<String>> paths = new HashSet<>();
        addPaths(node, List.of(), paths);
        return paths;
    }

    private static void addPaths(JsonNode node, List<String> path, Set<List<String>> paths) {
        if (node.isArray()) {
            node.forEach(element -> addPaths(element, path, paths));
        }
        node.forEachEntry((name, value) -> {
            if (!value.isNull()) {
                List<String> memberPath = appendName(path, name);
                paths.add(memberPath);
                addPaths(value, memberPath, paths);
            }
        });
    }

    private static Map<Object, List<JsonNode>> groupElements(JsonNode array, Set<List<String>> paths) {
        return array.valueStream()
                .collect(Collectors.groupingBy(element -> createFingerprint(element, List.of(), paths)));
    }

    /** Omits the order of arrays, the members with a default value, and those that are not in {@code paths}. */
    private static Object createFingerprint(JsonNode node, List<String> path, Set<List<String>> paths) {
        if (node.isArray()) {
            return node.valueStream()
                    .map(element -> createFingerprint(element, path, paths))
                    .collect(Collectors.toSet());
        } else if (!node.isObject()) {
            return node;
        }
        Map<String, Object> members = new HashMap<>();
        node.forEachEntry((name, value) -> {
            List<String> memberPath = appendName(path, name);
            if (paths.contains(memberPath) && !isDefault(value)) {
                members.put(name, createFingerprint(value, memberPath, paths));
            }
        });
        return members;
    }

    private static boolean isDefault(JsonNode value) {
        return value.isContainer()
                ? value.isEmpty()
                : Set.of("null", "false", "0", "0.0", "\"\"").contains(value.toString());
    }

    private static List<String> appendName(List<String> path, String name) {
        List<String> result = new ArrayList<>(path);
        result.add(name);
        return result;
    }
}
