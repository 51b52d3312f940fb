package dev.untaint.model.step;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;

/**
 * Digests an output's compact JSON without what can differ between two runs of one handler: its {@link DefaultMembers},
 * the order of members, and the order of a set. JSON does not show which array is a set, so a digest has two halves,
 * and only the upper one depends on the order of arrays. Digests are not stored.
 */
public final class OutputDigests {
    /** The hashes of a container's complete entries, and of the entry that is being read. */
    private static final class Container {
        final boolean isArray;
        long orderedHash;
        long unorderedHash;
        long orderedEntryHash;
        long unorderedEntryHash;

        Container(boolean isArray) {
            this.isArray = isArray;
        }

        void addToken(long orderedToken, long unorderedToken) {
            orderedEntryHash = mix(orderedEntryHash + orderedToken);
            unorderedEntryHash = mix(unorderedEntryHash + unorderedToken);
        }

        void endEntry() {
            addToken(isArray ? '[' : '{', isArray ? '[' : '{');
            orderedHash = (isArray ? mix(orderedHash) : orderedHash) + orderedEntryHash;
            unorderedHash += unorderedEntryHash;
            orderedEntryHash = 0;
            unorderedEntryHash = 0;
        }
    }

    private OutputDigests() {}

    /** The result is not 0. Bytes that are no JSON get a digest too. */
    public static long computeDigest(long seed, byte[] json) {
        ArrayDeque<Container> parents = new ArrayDeque<>();
        Container container = new Container(true);
        container.addToken(seed, seed);
        boolean isInString = false;
        boolean isEscaped = false;
        for (byte next : DefaultMembers.removeFrom(json)) {
            if (!isInString && (next == '[' || next == '{')) {
                parents.push(container);
                container = new Container(next == '[');
            } else if (!isInString && (next == ']' || next == '}') && !parents.isEmpty()) {
                container = closeContainer(container, parents.pop());
            } else if (!isInString && next == ',' && !parents.isEmpty()) {
                container.endEntry();
            } else {
                isInString ^= next == '"' && !isEscaped;
                isEscaped = isInString && next == '\\' && !isEscaped;
                container.addToken(next, next);
            }
        }
        while (!parents.isEmpty()) {
            container = closeContainer(container, parents.pop());
        }
        return container.orderedEntryHash << Integer.SIZE | container.unorderedEntryHash >>> Integer.SIZE | 1;
    }

    /** Returns whether the outputs are equal if any of their arrays may be a set. */
    public static boolean matchUnordered(long leftDigest, long rightDigest) {
        return (int) leftDigest == (int) rightDigest;
    }

    private static Container closeContainer(Container child, Container parent) {
        child.endEntry();
        parent.addToken(child.orderedHash, child.unorderedHash);
        return parent;
    }

    private static long mix(long value) {
        return HashCommon.murmurHash3(value + 1);
    }
}
