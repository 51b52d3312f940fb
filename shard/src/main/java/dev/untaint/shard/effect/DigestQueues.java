package dev.untaint.shard.effect;

import java.nio.IntBuffer;

/**
 * A FIFO queue of list indexes for each digest, in a {@link Scratch}. No index may be added after the first is taken.
 */
final class DigestQueues {
    static final int NONE = -1;

    /** The first index plus 1 in the high half, and the last one in the low half. */
    private final DigestMap ends;

    /** By index: the next one of its queue plus 1, or 0. */
    private final IntBuffer successors;

    DigestQueues(Scratch scratch, int listSize) {
        ends = new DigestMap(scratch);
        successors = scratch.allocateInts(listSize);
    }

    void add(Digest digest, int index) {
        long previous = ends.get(digest);
        if (previous != 0) {
            successors.put((int) previous, index + 1);
        }
        ends.put(digest, (previous == 0 ? index + 1L : previous >>> Integer.SIZE) << Integer.SIZE | index);
    }

    /** Removes and returns the first index of the queue, or returns {@link #NONE}. */
    int takeFirst(Digest digest) {
        int index = (int) (ends.get(digest) >>> Integer.SIZE) - 1;
        if (index != NONE) {
            ends.put(digest, (long) successors.get(index) << Integer.SIZE);
        }
        return index;
    }
}
