package dev.untaint.model.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Restores the order that the sets in compact JSON had before their elements gained {@link DefaultMembers}. */
public final class ElementOrder {
    private ElementOrder() {}

    /**
     * Returns {@code json} with its arrays in the order of {@code firstJson}. Returns {@code firstJson} if they then
     * still differ in more than default members.
     */
    public static byte[] restoreOrder(byte[] json, byte[] firstJson) {
        byte[] result =
                DefaultMembers.mapText(json, text -> reorderEntries(text, new String(firstJson, ISO_8859_1), 0));
        return Arrays.equals(DefaultMembers.removeFrom(result), DefaultMembers.removeFrom(firstJson))
                ? result
                : firstJson;
    }

    private static String reorderEntries(String json, String firstJson, int depth) {
        int start = DefaultMembers.findContainerStart(json);
        if (depth == DefaultMembers.MAX_SET_DEPTH
                || start < 0
                || start != DefaultMembers.findContainerStart(firstJson)) {
            return json;
        }
        boolean isArray = json.charAt(start) == '[';
        UnaryOperator<String> computeKey = entry -> isArray
                ? sortArrays(DefaultMembers.removeMembers(entry), depth + 1)
                : entry.substring(0, DefaultMembers.findContainerStart(entry) + 1);
        List<String> firstEntries = DefaultMembers.listEntries(firstJson, start);
        Map<String, Queue<Integer>> firstIndexes = new HashMap<>();
        for (int index = 0; index < firstEntries.size(); index++) {
            firstIndexes
                    .computeIfAbsent(computeKey.apply(firstEntries.get(index)), _ -> new ArrayDeque<>())
                    .add(index);
        }
        List<Map.Entry<Integer, String>> entries = new ArrayList<>();
        for (String entry : DefaultMembers.listEntries(json, start)) {
            Integer index = firstIndexes
                    .getOrDefault(computeKey.apply(entry), new ArrayDeque<>())
                    .poll();
            entries.add(
                    index == null
                            ? Map.entry(firstEntries.size(), entry)
                            : Map.entry(index, reorderEntries(entry, firstEntries.get(index), depth + 1)));
        }
        if (isArray) {
            entries.sort(Map.Entry.comparingByKey());
        }
        return DefaultMembers.joinEntries(entries.stream().map(Map.Entry::getValue), json, start);
    }

    private static String sortArrays(String json, int depth) {
        int start = DefaultMembers.findContainerStart(json);
        if (depth == DefaultMembers.MAX_SET_DEPTH || start < 0) {
            return json;
        }
        Stream<String> entries =
                DefaultMembers.listEntries(json, start).stream().map(entry -> sortArrays(entry, depth + 1));
        return DefaultMembers.joinEntries(json.charAt(start) == '[' ? entries.sorted() : entries, json, start);
    }
}
