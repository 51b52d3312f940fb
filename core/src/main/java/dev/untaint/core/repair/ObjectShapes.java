package dev.untaint.core.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.core.record.Value;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Lists the shapes of the objects in compact JSON. A shape is the sum of the hashes of an object's member names, so it
 * shows which version of a type has written the object. Confined to one call of {@link #listShapes}.
 */
public final class ObjectShapes {
    /** {@code pathHash} covers the member names that lead to the object, and no array index. It is 0 for the root. */
    public record Occurrence(long pathHash, long shape) {
        /** If {@code qualifiedShape} belongs to another path, the shape of the result matches no class. */
        public static Occurrence fromQualifiedShape(long pathHash, long qualifiedShape) {
            return new Occurrence(pathHash, qualifiedShape - pathHash);
        }

        public long computeQualifiedShape() {
            return pathHash + shape;
        }
    }

    /** Each map can have a shape of its own. Beyond this count, the deepest shapes are dropped. */
    private static final int MAX_SHAPE_COUNT = 32;

    private static final int MAX_DEPTH = 32;

    private final long[] shapes = new long[MAX_SHAPE_COUNT];
    private final int[] depths = new int[MAX_SHAPE_COUNT];
    private int shapeCount;

    /** The qualified shapes of the first and last occurrence of each shape. Map keys cannot displace these. */
    private final long[] reservedShapes = new long[2 * MAX_SHAPE_COUNT];

    private ObjectShapes() {}

    /**
     * Returns the distinct shapes of the objects that have members, followed by their
     * {@linkplain Occurrence#computeQualifiedShape qualified shapes}. {@code value} need not be JSON.
     */
    public static List<Long> listShapes(Value value) {
        if (!(value instanceof Value.Bytes(byte[] json)) || !isContainer(json)) {
            return List.of();
        }
        var unqualified = new ObjectShapes();
        var qualified = new ObjectShapes();
        scanObjects(json, (occurrence, depth) -> {
            unqualified.addShape(occurrence.shape, occurrence, depth);
            qualified.addShape(occurrence.computeQualifiedShape(), occurrence, depth);
        });
        return Stream.of(
                        Arrays.stream(unqualified.shapes, 0, unqualified.shapeCount),
                        Arrays.stream(qualified.shapes, 0, qualified.shapeCount),
                        Arrays.stream(unqualified.reservedShapes, 0, 2 * unqualified.shapeCount))
                .flatMapToLong(stream -> stream)
                .boxed()
                .distinct()
                .toList();
    }

    /** Unlike {@link #listShapes}, it has no limit on the count. */
    public static Set<Occurrence> listOccurrences(Value value) {
        Set<Occurrence> occurrences = new LinkedHashSet<>();
        if (value instanceof Value.Bytes(byte[] json) && isContainer(json)) {
            scanObjects(json, (occurrence, _) -> occurrences.add(occurrence));
        }
        return occurrences;
    }

    public static long computeShape(Collection<String> names) {
        return names.stream()
                .map(name -> name.getBytes(UTF_8))
                .mapToLong(name -> hashName(name, 0, name.length))
                .sum();
    }

    static boolean isContainer(byte[] json) {
        return json.length > 0 && (json[0] == '{' || json[0] == '[');
    }

    /** {@code visitor} gets each object that has members, and its depth. */
    private static void scanObjects(byte[] json, ObjIntConsumer<Occurrence> visitor) {
        long[] pathHashes = new long[MAX_DEPTH + 1];
        long[] openShapes = new long[MAX_DEPTH];
        int depth = -1;
        int index = 0;
        while (index < json.length) {
            boolean isTracked = depth >= 0 && depth < MAX_DEPTH;
            if (json[index] == '{') {
                depth++;
            } else if (json[index] == '}') {
                if (isTracked && openShapes[depth] != 0) {
                    visitor.accept(new Occurrence(pathHashes[depth], openShapes[depth]), depth);
                    openShapes[depth] = 0;
                }
                depth--;
            } else if (json[index] == '"') {
                int start = index + 1;
                index = findClosingQuote(json, start);
                if (isTracked && index + 1 < json.length && json[index + 1] == ':') {
                    long nameHash = hashName(json, start, index);
                    openShapes[depth] += nameHash;
                    pathHashes[depth + 1] = HashCommon.murmurHash3(pathHashes[depth] + nameHash);
                }
            }
            index++;
        }
    }

    private void addShape(long shape, Occurrence occurrence, int depth) {
        int deepestIndex = 0;
        for (int index = 0; index < shapeCount; index++) {
            if (shapes[index] == shape) {
                depths[index] = Math.min(depths[index], depth);
                reservedShapes[2 * index + 1] = occurrence.computeQualifiedShape();
                return;
            }
            deepestIndex = depths[index] >= depths[deepestIndex] ? index : deepestIndex;
        }
        if (shapeCount < MAX_SHAPE_COUNT || depth < depths[deepestIndex]) {
            int index = shapeCount < MAX_SHAPE_COUNT ? shapeCount++ : deepestIndex;
            shapes[index] = shape;
            depths[index] = depth;
            Arrays.fill(reservedShapes, 2 * index, 2 * index + 2, occurrence.computeQualifiedShape());
        }
    }

    /** Returns {@code json.length} or more if the string that continues at {@code start} does not end. */
    static int findClosingQuote(byte[] json, int start) {
        int index = start;
        while (index < json.length && json[index] != '"') {
            index += json[index] == '\\' ? 2 : 1;
        }
        return index;
    }

    static long hashName(byte[] bytes, int start, int end) {
        long hash = 1;
        for (int index = start; index < end; index++) {
            hash = 257 * hash + bytes[index];
        }
        return HashCommon.murmurHash3(hash);
    }
}
