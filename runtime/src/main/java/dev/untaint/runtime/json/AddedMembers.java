package dev.untaint.runtime.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.ObjectShapes;
import dev.untaint.core.repair.ObjectShapes.Occurrence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes the result of a repeated operation like the version that recorded it, without the members that its classes
 * have gained since. They would change the bytes that the tracer compares, and the order of sets. Thread-safe.
 */
public final class AddedMembers {
    /** {@code addedNames} has the members that the class has gained, for each shape that it may have had. */
    private record StoredClass(Class<?> type, long shape, Map<Long, List<String>> addedNames) {}

    /** Covers all subsets of 10 members, and all pairs of 44. */
    private static final int MAX_SUBSET_COUNT = 1_024;

    private static final int MAX_WRITER_COUNT = 64;

    private static final Map<Map<Class<?>, List<String>>, ObjectWriter> WRITERS = new ConcurrentHashMap<>();

    private static final ClassValue<List<StoredClass>> STORED_CLASSES = new ClassValue<>() {
        @Override
        protected List<StoredClass> computeValue(Class<?> type) {
            return DeclaredMembers.listNamesByClass(type).entrySet().stream()
                    .map(entry -> createStoredClass(entry.getKey(), entry.getValue()))
                    .toList();
        }
    };

    private AddedMembers() {}

    /**
     * Returns JSON that reads back as {@code result}, which an operation has computed from {@code input}.
     *
     * @param recordedShapes the {@link ObjectShapes} of the operation's recorded result
     */
    public static Value omitFrom(Value.Bytes result, Value input, List<Long> recordedShapes, Class<?> type) {
        List<Long> newShapes = new ArrayList<>(ObjectShapes.listShapes(result));
        newShapes.removeAll(recordedShapes);
        if (newShapes.isEmpty()) {
            return result;
        }
        newShapes.removeAll(ObjectShapes.listShapes(input)); // An earlier version keeps the input's members too.
        try {
            Set<Occurrence> resultObjects = ObjectShapes.listOccurrences(result);
            List<StoredClass> classes = STORED_CLASSES.get(type).stream()
                    .filter(stored -> newShapes.contains(stored.shape)
                            || (hasOnlyEarlierShapes(stored, resultObjects, recordedShapes)
                                    && !hasPresentShape(stored, input, type)))
                    .toList();
            if (classes.isEmpty()) {
                return result;
            }
            Map<Class<?>, List<String>> omittedNames = new HashMap<>();
            byte[] knownJson = UnknownMembers.encodeAgain(result.value(), type);
            byte[] json = knownJson;
            for (StoredClass stored : classes) {
                List<String> names = findAddedNames(stored, result, input, recordedShapes, type);
                if (!names.isEmpty()) {
                    omittedNames.put(stored.type, names);
                    byte[] candidate =
                            getWriter(omittedNames).writeValueAsBytes(JsonCodec.decode(result.value(), type));
                    if (UnknownMembers.readsAs(candidate, knownJson, type)) {
                        json = candidate;
                    } else {
                        omittedNames.remove(stored.type);
                    }
                }
            }
            return omittedNames.isEmpty() ? result : restoreUnknownMembers(result, knownJson, json, type);
        } catch (RuntimeException _) {
            return result; // An acknowledged operation's result need not read back.
        }
    }

    /** Returns whether the recorded result has an earlier but not the present shape at the paths of {@code stored}. */
    private static boolean hasOnlyEarlierShapes(
            StoredClass stored, Set<Occurrence> resultObjects, List<Long> recordedShapes) {
        return streamRecordedObjects(stored, resultObjects, recordedShapes)
                        .noneMatch(object -> object.shape() == stored.shape)
                && streamRecordedObjects(stored, resultObjects, recordedShapes)
                        .anyMatch(object ->
                                stored.addedNames.containsKey(object.shape()) && !resultObjects.contains(object));
    }

    /** An object of another class does not count if that class has gained a member since. */
    private static boolean hasPresentShape(StoredClass stored, Value input, Class<?> type) {
        return input instanceof Value.Bytes(byte[] json)
                && !Collections.disjoint(
                        listPathHashes(stored, ObjectShapes.listOccurrences(input)),
                        listPathHashes(stored, listPresentObjects(json, type)));
    }

    private static Set<Occurrence> listPresentObjects(byte[] json, Class<?> type) {
        return ObjectShapes.listOccurrences(new Value.Bytes(UnknownMembers.encodeAgain(json, type)));
    }

    private static Stream<Occurrence> streamRecordedObjects(
            StoredClass stored, Set<Occurrence> resultObjects, List<Long> recordedShapes) {
        return listPathHashes(stored, resultObjects).stream()
                .flatMap(pathHash ->
                        recordedShapes.stream().map(shape -> Occurrence.fromQualifiedShape(pathHash, shape)));
    }

    /** Returns {@code json} with what {@code result} has beyond {@code knownJson}, or {@code result} if any is lost. */
    private static Value restoreUnknownMembers(Value.Bytes result, byte[] knownJson, byte[] json, Class<?> type) {
        Set<String> lostNames = new HashSet<>();
        byte[] restored = UnknownMembers.copy(result.value(), json, type, lostNames::addAll);
        return lostNames.isEmpty() && restored.length - json.length == result.value().length - knownJson.length
                ? new Value.Bytes(restored)
                : result;
    }

    /**
     * Returns the fewest members that an object of the recorded result or of {@code input} lacks, at a path of
     * {@code stored}. A shape that this version writes proves nothing, since subtypes share their paths.
     */
    private static List<String> findAddedNames(
            StoredClass stored, Value result, Value input, List<Long> recordedShapes, Class<?> type) {
        Set<Occurrence> resultObjects = ObjectShapes.listOccurrences(result);
        Stream<Occurrence> earlierObjects = streamRecordedObjects(stored, resultObjects, recordedShapes)
                .filter(object -> stored.addedNames.containsKey(object.shape()) && !resultObjects.contains(object))
                .filter(object -> STORED_CLASSES.get(type).stream().noneMatch(other -> other.shape == object.shape()));
        if (input instanceof Value.Bytes(byte[] json)) {
            Set<Occurrence> presentObjects = listPresentObjects(json, type);
            Set<Long> pathHashes = listPathHashes(stored, presentObjects);
            earlierObjects = Stream.concat(
                    earlierObjects,
                    ObjectShapes.listOccurrences(input).stream()
                            .filter(object ->
                                    pathHashes.contains(object.pathHash()) && !presentObjects.contains(object)));
        }
        return earlierObjects
                .map(object -> stored.addedNames.get(object.shape()))
                .filter(Objects::nonNull)
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private static Set<Long> listPathHashes(StoredClass stored, Set<Occurrence> objects) {
        return objects.stream()
                .filter(object -> object.shape() == stored.shape)
                .map(Occurrence::pathHash)
                .collect(Collectors.toSet());
    }

    /** Returns about {@code maxCount} of the smallest non-empty subsets of {@code names}, and all suffixes. */
    static List<List<String>> listSubsets(List<String> names, int maxCount) {
        List<List<String>> subsets = new ArrayList<>();
        names.forEach(name -> subsets.add(List.of(name)));
        for (int index = 0; index < subsets.size() && subsets.size() < maxCount; index++) {
            List<String> subset = subsets.get(index);
            for (String name : names.subList(names.lastIndexOf(subset.getLast()) + 1, names.size())) {
                subsets.add(Stream.concat(subset.stream(), Stream.of(name)).toList());
            }
        }
        for (int index = 1; index < names.size(); index++) {
            subsets.add(names.subList(index, names.size()));
        }
        return subsets;
    }

    private static StoredClass createStoredClass(Class<?> type, List<String> names) {
        long shape = ObjectShapes.computeShape(names);
        Map<Long, List<String>> addedNames = new HashMap<>();
        listSubsets(names, MAX_SUBSET_COUNT)
                .forEach(subset -> addedNames.put(shape - ObjectShapes.computeShape(subset), subset));
        return new StoredClass(type, shape, addedNames);
    }

    private static ObjectWriter getWriter(Map<Class<?>, List<String>> omittedNames) {
        if (WRITERS.size() > MAX_WRITER_COUNT) {
            WRITERS.clear();
        }
        return WRITERS.computeIfAbsent(Map.copyOf(omittedNames), AddedMembers::createWriter);
    }

    private static ObjectWriter createWriter(Map<Class<?>, List<String>> omittedNames) {
        JsonMapper.Builder builder = StoredJson.MAPPER.rebuild();
        omittedNames.forEach((type, names) -> builder.withConfigOverride(
                type,
                override -> override.setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties(Set.copyOf(names)))));
        return builder.build().writer();
    }
}
