package dev.untaint.model.step;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Compares outputs' compact JSON without what can differ between two runs of one handler: its {@link DefaultMembers},
 * the order of members, and the order of a set. JSON does not show which array is a set, so a digest depends on the
 * order of all arrays, and only {@link #matchUpToSetOrder} can ignore that of sets. Digests are not stored.
 */
public final class OutputDigests {
    /** The hash of a container's complete entries, and that of the entry that is being read. */
    private static final class Container {
        /** A hash of the member names and list indexes that lead here. Each element of a set has the index 0. */
        final long path;

        final boolean isArray;
        final boolean isOrdered;
        int entryIndex;
        long hash;
        long entryHash;

        Container(long path, boolean isArray, boolean isOrdered) {
            this.path = path;
            this.isArray = isArray;
            this.isOrdered = isOrdered;
        }

        long computeEntryPath() {
            return mix(mix(path) + (isArray ? (isOrdered ? entryIndex : 0) : entryHash));
        }

        void addToken(long token) {
            entryHash = mix(entryHash + token);
        }

        void endEntry() {
            addToken(isArray ? '[' : '{');
            hash = (isOrdered ? mix(hash) : hash) + entryHash;
            entryHash = 0;
            entryIndex++;
        }
    }

    private interface SetTest {
        /** {@code offset} is that of the array's opening bracket. */
        boolean isSet(long path, int offset);
    }

    private OutputDigests() {}

    /** The result is not 0. Bytes that are no JSON get a digest too. */
    public static long computeDigest(long seed, byte[] json) {
        return hashJson(seed, DefaultMembers.removeFrom(json), (_, _) -> false, _ -> {}) | 1;
    }

    /** Returns false only if {@code json} has no array with several elements. */
    public static boolean mayContainSet(byte[] json) {
        boolean hasArray = false;
        for (byte next : json) {
            if (next == ',' && hasArray) {
                return true;
            }
            hasArray |= next == '[';
        }
        return false;
    }

    /**
     * Returns whether {@code recorded} equals {@code actual} up to the order of the latter's sets. If one element of a
     * set has a list where another has a set, the order of both counts.
     *
     * @param marked {@code actual} with a space after the opening bracket of each set of several elements
     */
    public static boolean matchUpToSetOrder(byte[] recorded, byte[] actual, byte[] marked) {
        LongSet setPaths = new LongOpenHashSet();
        LongSet listPaths = new LongOpenHashSet();
        hashJson(
                0,
                marked,
                (_, offset) -> offset + 1 < marked.length && marked[offset + 1] == ' ',
                array -> (array.isOrdered ? listPaths : setPaths).add(array.path));
        SetTest setTest = (path, _) -> setPaths.contains(path) && !listPaths.contains(path);
        return hashJson(0, DefaultMembers.removeFrom(recorded), setTest, _ -> {})
                == hashJson(0, DefaultMembers.removeFrom(actual), setTest, _ -> {});
    }

    /** {@code visitor} gets each array with several elements. */
    private static long hashJson(long seed, byte[] json, SetTest setTest, Consumer<Container> visitor) {
        ArrayDeque<Container> parents = new ArrayDeque<>();
        Container container = new Container(0, true, true);
        container.addToken(seed);
        boolean isInString = false;
        boolean isEscaped = false;
        for (int offset = 0; offset < json.length; offset++) {
            byte next = json[offset];
            if (!isInString && (next == '[' || next == '{')) {
                long path = container.computeEntryPath();
                parents.push(container);
                container = new Container(path, next == '[', next == '[' && !setTest.isSet(path, offset));
            } else if (!isInString && (next == ']' || next == '}') && !parents.isEmpty()) {
                container = closeContainer(container, parents.pop(), visitor);
            } else if (!isInString && next == ',' && !parents.isEmpty()) {
                container.endEntry();
            } else {
                isInString ^= next == '"' && !isEscaped;
                isEscaped = isInString && next == '\\' && !isEscaped;
                container.addToken(next);
            }
        }
        while (!parents.isEmpty()) {
            container = closeContainer(container, parents.pop(), visitor);
        }
        return container.entryHash;
    }

    private static Container closeContainer(Container child, Container parent, Consumer<Container> visitor) {
        child.endEntry();
        if (child.isArray && child.entryIndex > 1) {
            visitor.accept(child);
        }
        parent.addToken(child.hash);
        return parent;
    }

    private static long mix(long value) {
        return HashCommon.murmurHash3(value + 1);
    }
}
