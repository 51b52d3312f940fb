package dev.untaint.core.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.core.record.Value;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Lists the shapes of the objects in compact JSON. A shape is the sum of the hashes of an object's member names, so it
 * shows which version of a type has written the object. Confined to one call of {@link #listShapes}.
 */
public final class ObjectShapes {
    /** Each map can have a shape of its own. Beyond this count, the deepest shapes are dropped. */
    private static final int MAX_SHAPE_COUNT = 32;

    private static final int MAX_DEPTH = 32;

    private final long[] shapes = new long[MAX_SHAPE_COUNT];
    private final int[] depths = new int[MAX_SHAPE_COUNT];
    private int shapeCount;

    private ObjectShapes() {}

    /** Returns the distinct shapes of the objects that have members. {@code value} need not be JSON. */
    public static List<Long> listShapes(Value value) {
        if (!(value instanceof Value.Bytes(byte[] json)) || json.length == 0 || (json[0] != '{' && json[0] != '[')) {
            return List.of();
        }
        var result = new ObjectShapes();
        result.scanObjects(json);
        return Arrays.stream(result.shapes, 0, result.shapeCount).boxed().toList();
    }

    public static long computeShape(Collection<String> names) {
        return names.stream()
                .map(name -> name.getBytes(UTF_8))
                .mapToLong(name -> hashName(name, 0, name.length))
                .sum();
    }

    private void scanObjects(byte[] json) {
        long[] openShapes = new long[MAX_DEPTH];
        int depth = -1;
        int index = 0;
        while (index < json.length) {
            boolean isTracked = depth >= 0 && depth < MAX_DEPTH;
            if (json[index] == '{') {
                depth++;
            } else if (json[index] == '}') {
                if (isTracked && openShapes[depth] != 0) {
                    addShape(openShapes[depth], depth);
                    openShapes[depth] = 0;
                }
                depth--;
            } else if (json[index] == '"') {
                int start = ++index;
                while (index < json.length && json[index] != '"') {
                    index += json[index] == '\\' ? 2 : 1;
                }
                if (isTracked && index + 1 < json.length && json[index + 1] == ':') {
                    openShapes[depth] += hashName(json, start, index);
                }
            }
            index++;
        }
    }

    private void addShape(long shape, int depth) {
        int deepestIndex = 0;
        for (int index = 0; index < shapeCount; index++) {
            if (shapes[index] == shape) {
                depths[index] = Math.min(depths[index], depth);
                return;
            }
            deepestIndex = depths[index] >= depths[deepestIndex] ? index : deepestIndex;
        }
        if (shapeCount < MAX_SHAPE_COUNT || depth < depths[deepestIndex]) {
            int index = shapeCount < MAX_SHAPE_COUNT ? shapeCount++ : deepestIndex;
            shapes[index] = shape;
            depths[index] = depth;
        }
    }

    private static long hashName(byte[] bytes, int start, int end) {
        long hash = 1;
        for (int index = start; index < end; index++) {
            hash = 257 * hash + bytes[index];
        }
        return HashCommon.murmurHash3(hash);
    }
}
