package dev.untaint.shard.effect;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.LongBuffer;

/** A hash table in a {@link Scratch}, with linear probing. A slot is a digest's two halves and a value, or zeros. */
final class DigestMap {
    private static final int SLOT_LONGS = 3;

    private final Scratch scratch;
    private LongBuffer slots = LongBuffer.allocate(0);
    private int slotCount;
    private int size;

    DigestMap(Scratch scratch) {
        this.scratch = scratch;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean contains(Digest digest) {
        return get(digest) != 0;
    }

    /** Uses the map as a set. Returns false if it has {@code digest}. */
    boolean add(Digest digest) {
        return put(digest, 1) == 0;
    }

    /** Returns 0 for an absent digest. */
    long get(Digest digest) {
        return size == 0 ? 0 : slots.get(findSlot(digest.high(), digest.low()) + 2);
    }

    /** Returns the previous value, or 0. */
    long put(Digest digest, long value) {
        if (2 * size >= slotCount) {
            grow();
        }
        int slot = findSlot(digest.high(), digest.low());
        long previous = slots.get(slot + 2);
        size += slots.get(slot + 1) == 0 ? 1 : 0;
        slots.put(slot, digest.high()).put(slot + 1, digest.low()).put(slot + 2, value);
        return previous;
    }

    private void grow() {
        LongBuffer previous = slots;
        slotCount = Math.max(4, 2 * slotCount);
        slots = scratch.allocateLongs(Math.multiplyExact(SLOT_LONGS, slotCount));
        for (int slot = 0; slot < previous.capacity(); slot += SLOT_LONGS) {
            if (previous.get(slot + 1) != 0) {
                slots.put(findSlot(previous.get(slot), previous.get(slot + 1)), previous, slot, SLOT_LONGS);
            }
        }
    }

    private int findSlot(long high, long low) {
        int slot = SLOT_LONGS * ((int) HashCommon.murmurHash3(high + HashCommon.mix(low)) & (slotCount - 1));
        while (slots.get(slot + 1) != 0 && (slots.get(slot) != high || slots.get(slot + 1) != low)) {
            slot = (slot + SLOT_LONGS) % slots.capacity();
        }
        return slot;
    }
}
