package dev.untaint.core.repair;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Hashes the elements and the order of each array of objects in compact JSON. An element's hash covers all of its
 * JSON, since an attacker can move it within a set by changing any part. Confined to one call of {@link #listArrays}.
 */
public final class ArrayDigests {
    /** The element has the bytes from {@code start} to before {@code end}. */
    public record Element(int start, int end, long hash) {}

    /** An array of two or more objects. {@code pathHash} covers no array index. */
    public record ObjectArray(long pathHash, int depth, List<Element> elements) {
        /** The upper 32 bits do not depend on the order of {@code elements}, and the lower 32 bits do. */
        public long computeDigest() {
            long contentHash = pathHash;
            long orderHash = pathHash;
            for (Element element : elements) {
                contentHash += element.hash;
                orderHash = HashCommon.murmurHash3(orderHash + element.hash);
            }
            return (contentHash << Integer.SIZE) | (orderHash >>> Integer.SIZE);
        }
    }

    /** Beyond this count, the deepest arrays are dropped. */
    private static final int MAX_DIGEST_COUNT = 32;

    private static final int MAX_DEPTH = 64;

    private final byte[] json;
    private final List<ObjectArray> arrays = new ArrayList<>();
    private int index;

    private ArrayDigests(byte[] json) {
        this.json = json;
    }

    /** A nested array precedes the one that contains it. {@code json} need not be well-formed. */
    public static List<ObjectArray> listArrays(byte[] json) {
        var scanner = new ArrayDigests(json);
        if (ObjectShapes.isContainer(json)) {
            scanner.scanValue(0, 0);
        }
        return scanner.arrays;
    }

    public static boolean hasSameElements(long digest, long otherDigest) {
        return (digest ^ otherDigest) >>> Integer.SIZE == 0;
    }

    static List<Long> listDigests(byte[] json) {
        return listArrays(json).stream()
                .sorted(Comparator.comparingInt(ObjectArray::depth))
                .map(ObjectArray::computeDigest)
                .distinct()
                .limit(MAX_DIGEST_COUNT)
                .toList();
    }

    /** Returns the value's hash, and advances by at least one byte. */
    private long scanValue(long pathHash, int depth) {
        if (index >= json.length || depth == MAX_DEPTH) {
            index = json.length;
            return 0;
        }
        if (skipByte('{')) {
            return scanMembers(pathHash, depth);
        }
        return skipByte('[') ? scanElements(pathHash, depth) : scanScalar();
    }

    private long scanMembers(long pathHash, int depth) {
        long hash = '{';
        while (index < json.length && !skipByte('}')) {
            long nameHash = scanScalar();
            skipByte(':');
            long valueHash = scanValue(HashCommon.murmurHash3(pathHash + nameHash), depth + 1);
            hash = HashCommon.murmurHash3(hash + 31 * nameHash + valueHash);
            skipByte(',');
        }
        return HashCommon.murmurHash3(hash);
    }

    private long scanElements(long pathHash, int depth) {
        long hash = '[';
        List<Element> elements = new ArrayList<>();
        boolean hasOnlyObjects = true;
        while (index < json.length && !skipByte(']')) {
            int start = index;
            long elementHash = scanValue(pathHash + 1, depth + 1);
            hash = HashCommon.murmurHash3(hash + elementHash);
            hasOnlyObjects &= json[start] == '{';
            if (hasOnlyObjects) {
                elements.add(new Element(start, index, elementHash));
            }
            skipByte(',');
        }
        if (hasOnlyObjects && elements.size() > 1) {
            arrays.add(new ObjectArray(pathHash, depth, elements));
        }
        return HashCommon.murmurHash3(hash);
    }

    private long scanScalar() {
        int start = index++;
        if (json[start] == '"') {
            index = Math.min(ObjectShapes.findClosingQuote(json, index) + 1, json.length);
        } else {
            while (index < json.length && json[index] != ',' && json[index] != '}' && json[index] != ']') {
                index++;
            }
        }
        return ObjectShapes.hashName(json, start, index);
    }

    private boolean skipByte(char expected) {
        boolean isPresent = index < json.length && json[index] == expected;
        index += isPresent ? 1 : 0;
        return isPresent;
    }
}
