package dev.untaint.runtime.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
        List<@Nullable JsonNode> exact =
                matchFingerprints(stored, known, element -> createFingerprint(element, List.of(), sharedPaths, true));
        if (exact.contains(null)) {
            List<@Nullable JsonNode> loose = matchFingerprints(
                    stored, known, element -> createFingerprint(element, List.of(), sharedPaths, false));
            for (int index = 0; index < exact.size(); index++) {
                if (exact.get(index) == null) {
                    exact.set(index, loose.get(index));
                }
            }
        }
        return exact;
    }

    private static List<@Nullable JsonNode> matchFingerprints(
            JsonNode stored, JsonNode known, Function<JsonNode, Object> createFingerprint) {
        Map<Object, List<JsonNode>> storedGroups =
                stored.valueStream().collect(Collectors.groupingBy(createFingerprint));
        Map<Object, JsonNode> matches = new HashMap<>();
        known.valueStream().collect(Collectors.groupingBy(createFingerprint)).forEach((fingerprint, group) -> {
            if (group.size()
                            == storedGroups.getOrDefault(fingerprint, List.of()).size()
                    && group.stream().allMatch(group.getFirst()::equals)) {
                matches.put(fingerprint, group.getFirst());
            }
        });
        List<@Nullable JsonNode> elements = new ArrayList<>();
        stored.forEach(element -> elements.add(matches.get(createFingerprint.apply(element))));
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

    /** Omits the members that are not in {@code paths}. Unless {@code exact}, also defaults and the order of arrays. */
    private static Object createFingerprint(JsonNode node, List<String> path, Set<List<String>> paths, boolean exact) {
        if (node.isArray()) {
            List<Object> elements = node.valueStream()
                    .map(element -> createFingerprint(element, path, paths, exact))
                    .toList();
            return exact ? elements : Set.copyOf(elements);
        } else if (!node.isObject()) {
            return node;
        }
        Map<String, Object> members = new HashMap<>();
        node.forEachEntry((name, value) -> {
            List<String> memberPath = appendName(path, name);
            if (paths.contains(memberPath) && !(exact ? value.isNull() : isDefault(value))) {
                members.put(name, createFingerprint(value, memberPath, paths, exact));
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
