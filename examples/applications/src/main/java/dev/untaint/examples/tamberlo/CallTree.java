package dev.untaint.examples.tamberlo;

import dev.untaint.api.InvalidRequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The shape of a tree of calls to supporting services.
 *
 * @param size the number of calls, with the root
 * @param depth the number of calls on the longest path, with the root; lowered to {@code size} if larger
 * @param seed selects the service and the key of each call
 */
public record CallTree(int size, int depth, int seed) {
    private static final int MAX_SIZE = 1_000;
    private static final int BRANCH_COUNT = 3;

    public CallTree {
        if (size < 1 || size > MAX_SIZE || depth < Math.min(size, 2)) {
            throw new InvalidRequestException(
                    "call tree needs size in 1..%d and depth >= min(size, 2), but has size %d and depth %d"
                            .formatted(MAX_SIZE, size, depth));
        }
        depth = Math.min(depth, size);
    }

    /** Returns the subtrees below the root. The first has the full remaining depth. */
    List<CallTree> split() {
        int remaining = size - 1;
        if (remaining == 0) {
            return List.of();
        }
        var random = new SplittableRandom(seed);
        var subtrees = new ArrayList<CallTree>();
        int branchSize = depth == 2 ? 1 : Math.ceilDiv(remaining, BRANCH_COUNT);
        for (int minimum = depth - 1; remaining > 0; minimum = 1) {
            int subtreeSize = Math.min(remaining, Math.max(minimum, branchSize));
            subtrees.add(new CallTree(subtreeSize, depth - 1, random.nextInt(Integer.MAX_VALUE)));
            remaining -= subtreeSize;
        }
        return subtrees;
    }
}
