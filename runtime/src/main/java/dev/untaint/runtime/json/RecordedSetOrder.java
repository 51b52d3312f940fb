package dev.untaint.runtime.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.core.record.Value;
import dev.untaint.core.repair.ArrayDigests;
import dev.untaint.core.repair.ArrayDigests.Element;
import dev.untaint.core.repair.ArrayDigests.ObjectArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Gives a set in a repeated operation's result the order that it has in the recorded result, if both have the same
 * elements. The recording version sorted it by the members that it knew, and the next operation read it in that order.
 * Thread-safe.
 */
public final class RecordedSetOrder {
    private static final int MAX_NAME_COUNT = 16;
    private static final int MAX_SUBSET_COUNT = 32;

    private RecordedSetOrder() {}

    /**
     * Returns JSON that reads back as {@code result}. It differs only in sets that then have a recorded digest.
     *
     * @param recordedDigests includes the {@link ArrayDigests} of the operation's recorded result
     */
    public static Value restoreOrder(Value result, List<Long> recordedDigests, Class<?> type) {
        if (!(result instanceof Value.Bytes(byte[] json))) {
            return result;
        }
        List<ObjectArray> permutedArrays = ArrayDigests.listArrays(json).stream()
                .filter(array -> isPermutation(array.computeDigest(), recordedDigests))
                .toList();
        if (permutedArrays.isEmpty()) {
            return result;
        }
        try {
            byte[] knownJson = UnknownMembers.encodeAgain(json, type);
            byte[] restored = json.clone();
            for (ObjectArray set : selectSets(permutedArrays, json, knownJson, type)) {
                findRecordedOrder(set, restored, recordedDigests)
                        .ifPresent(order -> permuteElements(set, order, restored));
            }
            return UnknownMembers.readsAs(restored, knownJson, type) ? new Value.Bytes(restored) : result;
        } catch (RuntimeException _) {
            return result; // An acknowledged operation's result need not read back.
        }
    }

    private static boolean isPermutation(long digest, List<Long> recordedDigests) {
        return !recordedDigests.contains(digest)
                && recordedDigests.stream().anyMatch(recorded -> ArrayDigests.hasSameElements(digest, recorded));
    }

    /**
     * Returns the {@code arrays} that read back the same after a reversal. It omits one whose recorded counterpart may
     * be another subtype's list, since an attacker can choose that order.
     */
    private static List<ObjectArray> selectSets(
            List<ObjectArray> arrays, byte[] json, byte[] knownJson, Class<?> type) {
        byte[] reversed = json.clone();
        arrays.forEach(array -> permuteElements(array, array.elements().reversed(), reversed));
        Map<Long, Set<Long>> digestsByPath = groupDigestsByPath(UnknownMembers.encodeAgain(reversed, type));
        Set<Long> setPaths = groupDigestsByPath(knownJson).entrySet().stream()
                .filter(digestsByPath.entrySet()::contains)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        Map<Long, Boolean> isListByPath = new HashMap<>();
        return arrays.stream()
                .filter(array -> setPaths.contains(array.pathHash()))
                .filter(array -> !isListByPath.computeIfAbsent(
                        array.pathHash(),
                        _ -> PathTypes.isListInASubtype(
                                json, array.elements().getFirst().start() - 1, type)))
                .toList();
    }

    private static Map<Long, Set<Long>> groupDigestsByPath(byte[] json) {
        return ArrayDigests.listArrays(json).stream()
                .collect(Collectors.groupingBy(
                        ObjectArray::pathHash, Collectors.mapping(ObjectArray::computeDigest, Collectors.toSet())));
    }

    /** Sorts {@code set} like versions with all of its members, with subsets of them, and with a further last one. */
    private static Optional<List<Element>> findRecordedOrder(ObjectArray set, byte[] json, List<Long> recordedDigests) {
        List<JsonNode> nodes = set.elements().stream()
                .map(element -> UnknownMembers.readTree(Arrays.copyOfRange(json, element.start(), element.end())))
                .toList();
        for (Predicate<String> isKnown : listNameFilters(nodes)) {
            for (String objectSuffix : List.of("}", ",}")) {
                List<String> keys = nodes.stream()
                        .map(node -> createSortKey(node, isKnown, objectSuffix))
                        .toList();
                List<Element> order = IntStream.range(0, keys.size())
                        .boxed()
                        .sorted(Comparator.comparing(keys::get))
                        .map(set.elements()::get)
                        .toList();
                if (recordedDigests.contains(new ObjectArray(set.pathHash(), set.depth(), order).computeDigest())) {
                    return Optional.of(order);
                }
            }
        }
        return Optional.empty();
    }

    private static List<Predicate<String>> listNameFilters(List<JsonNode> nodes) {
        List<String> names = nodes.stream()
                .flatMap(RecordedSetOrder::streamNames)
                .distinct()
                .limit(MAX_NAME_COUNT)
                .toList();
        List<Predicate<String>> filters = new ArrayList<>();
        filters.add(_ -> true);
        for (List<String> unknownNames : new LinkedHashSet<>(AddedMembers.listSubsets(names, MAX_SUBSET_COUNT))) {
            filters.add(name -> names.contains(name) && !unknownNames.contains(name));
        }
        return filters;
    }

    private static Stream<String> streamNames(JsonNode node) {
        return Stream.concat(node.propertyNames().stream(), node.valueStream().flatMap(RecordedSetOrder::streamNames));
    }

    private static String createSortKey(JsonNode node, Predicate<String> isKnown, String objectSuffix) {
        if (node.isObject()) {
            return node.propertyStream()
                    .filter(member -> isKnown.test(member.getKey()))
                    .map(member ->
                            '"' + member.getKey() + "\":" + createSortKey(member.getValue(), isKnown, objectSuffix))
                    .collect(Collectors.joining(",", "{", objectSuffix));
        }
        return node.isArray()
                ? node.valueStream()
                        .map(element -> createSortKey(element, isKnown, objectSuffix))
                        .collect(Collectors.joining(",", "[", "]"))
                : new String(JsonCodec.encode(node), UTF_8);
    }

    /** The length of {@code array} does not change, so the offsets of all arrays outside it stay valid. */
    private static void permuteElements(ObjectArray array, List<Element> order, byte[] json) {
        int start = array.elements().getFirst().start();
        byte[] original =
                Arrays.copyOfRange(json, start, array.elements().getLast().end());
        Arrays.fill(json, start, start + original.length, (byte) ',');
        int offset = start;
        for (Element element : order) {
            int length = element.end() - element.start();
            System.arraycopy(original, element.start() - start, json, offset, length);
            offset += length + 1;
        }
    }
}
