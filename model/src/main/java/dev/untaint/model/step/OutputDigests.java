package dev.untaint.model.step;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares outputs' compact JSON without its {@link DefaultMembers}. JSON does not show which containers have an order
 * of their own, so a digest depends on every order, and only {@link #matchUpToHashOrder} can ignore that of the
 * others. Digests are not stored.
 */
public final class OutputDigests {
    /** The hash of a container's complete entries, and that of the entry that is being read. */
    private static final class Container {
        /** A hash of the member names and list indexes that lead here. Each element of a set has the index 0. */
        final long path;

        final boolean isArray;
        boolean isOrdered;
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

    private static final byte ORDER_MARK = '*';

    private OutputDigests() {}

    /** The result is not 0. Bytes that are no JSON get a digest too. */
    public static long computeDigest(long seed, byte[] json) {
        return hashJson(seed, DefaultMembers.removeFrom(json), _ -> true, _ -> {}) | 1;
    }

    /** Returns false only if {@code json} has no container with several entries. */
    public static boolean mayHaveHashOrder(byte[] json) {
        for (int offset = 1; offset < json.length && (json[0] == '[' || json[0] == '{'); offset++) {
            if (json[offset] == ',') {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether {@code recorded} equals {@code actual} up to the order of those containers of {@code actual} that
     * have none of their own. If the elements of a set differ in that at one path, the order counts in all of them.
     *
     * @param marked {@code actual} with a {@code *} at the start of each array without an order, and between the
     *     tokens of each object with one
     */
    public static boolean matchUpToHashOrder(byte[] recorded, byte[] actual, byte[] marked) {
        return differOnlyInHashOrder(DefaultMembers.removeFrom(recorded), DefaultMembers.removeFrom(actual), marked);
    }

    /** Like {@link #matchUpToHashOrder}, but a member with a default value counts. */
    public static boolean differOnlyInHashOrder(byte[] recorded, byte[] actual, byte[] marked) {
        LongSet orderedPaths = new LongOpenHashSet();
        LongSet unorderedPaths = new LongOpenHashSet();
        hashJson(
                0,
                marked,
                null,
                container -> (container.isOrdered ? orderedPaths : unorderedPaths).add(container.path));
        LongPredicate isOrdered = path -> orderedPaths.contains(path) || !unorderedPaths.contains(path);
        return hashJson(0, recorded, isOrdered, _ -> {}) == hashJson(0, actual, isOrdered, _ -> {});
    }

    /**
     * @param isOrdered tests a container's path. If it is null, the marks in {@code json} decide.
     * @param visitor gets each container with several entries
     */
    private static long hashJson(
            long seed, byte[] json, @Nullable LongPredicate isOrdered, Consumer<Container> visitor) {
        ArrayDeque<Container> parents = new ArrayDeque<>();
        Container container = new Container(0, true, true);
        container.addToken(seed);
        boolean isInString = false;
        boolean isEscaped = false;
        for (byte next : json) {
            if (!isInString && (next == '[' || next == '{')) {
                long path = container.computeEntryPath() + next;
                parents.push(container);
                container = new Container(path, next == '[', isOrdered == null ? next == '[' : isOrdered.test(path));
            } else if (!isInString && (next == ']' || next == '}') && !parents.isEmpty()) {
                container = closeContainer(container, parents.pop(), visitor);
            } else if (!isInString && next == ',' && !parents.isEmpty()) {
                container.endEntry();
            } else if (!isInString && next == ORDER_MARK && isOrdered == null) {
                container.isOrdered = !container.isArray;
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
        if (child.entryIndex > 1) {
            visitor.accept(child);
        }
        parent.addToken(child.hash);
        return parent;
    }

    private static long mix(long value) {
        return HashCommon.murmurHash3(value + 1);
    }
}
