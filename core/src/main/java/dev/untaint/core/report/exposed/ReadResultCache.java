package dev.untaint.core.report.exposed;

import dev.untaint.core.record.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Whether recent reads were exposed, each for a range of its key's versions. A hit loads one slot and no object. It is
 * set-associative, and a key that no member wrote evicts no other kind, since most of those are read once. Not
 * thread-safe.
 *
 * <pre>
 * slot: | tag (8) | first position (8) | last position (8) | result (1) | key length (1) | key (38) |
 * </pre>
 */
final class ReadResultCache {
    static final byte MISS = 0;
    static final byte UNWRITTEN = 1;
    static final byte CLEAN = 2;
    static final byte EXPOSED = 3;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int FIRST_POSITION = 8;
    private static final int LAST_POSITION = 16;
    private static final int RESULT = 24;
    private static final int KEY_LENGTH = 25;
    private static final int KEY = 26;
    private static final int SLOT_BYTES = 64;
    private static final int SET_BYTES = 4 * SLOT_BYTES;
    private static final int MIN_SET_COUNT = 1 << 8;
    private static final int MAX_SET_COUNT = 1 << 15;

    private final byte[] slots;
    private int evictionCount;

    ReadResultCache(long writtenKeyCount) {
        slots = new byte
                [Integer.highestOneBit(Math.clamp(2 * writtenKeyCount, MIN_SET_COUNT, MAX_SET_COUNT)) * SET_BYTES];
    }

    /** {@code tag} stands for the shard and the operations. */
    byte findResult(long tag, ByteSlice key, long position) {
        int slot = findSlot(tag, key);
        return slot >= 0 && position >= getLong(slot + FIRST_POSITION) && position <= getLong(slot + LAST_POSITION)
                ? slots[slot + RESULT]
                : MISS;
    }

    /** Ignores a key that is too long for a slot. */
    void putResult(long tag, ByteSlice key, long firstPosition, long lastPosition, byte result) {
        int slot = findSlot(tag, key);
        slot = slot >= 0 ? slot : selectVictim(getFirstSlot(tag, key));
        if (key.getLength() <= SLOT_BYTES - KEY && (result != UNWRITTEN || slots[slot + RESULT] <= UNWRITTEN)) {
            LONG.set(slots, slot, tag);
            LONG.set(slots, slot + FIRST_POSITION, firstPosition);
            LONG.set(slots, slot + LAST_POSITION, lastPosition);
            slots[slot + RESULT] = result;
            slots[slot + KEY_LENGTH] = (byte) key.getLength();
            System.arraycopy(key.getArray(), key.getOffset(), slots, slot + KEY, key.getLength());
        }
    }

    private int findSlot(long tag, ByteSlice key) {
        int firstSlot = getFirstSlot(tag, key);
        for (int slot = firstSlot; slot < firstSlot + SET_BYTES; slot += SLOT_BYTES) {
            if (getLong(slot) == tag && hasKey(slot, key)) {
                return slot;
            }
        }
        return -1;
    }

    private boolean hasKey(int slot, ByteSlice key) {
        return Arrays.equals(
                slots,
                slot + KEY,
                slot + KEY + slots[slot + KEY_LENGTH],
                key.getArray(),
                key.getOffset(),
                key.getOffset() + key.getLength());
    }

    /** Prefers an empty slot, and then one of an unwritten key. */
    private int selectVictim(int firstSlot) {
        int rotation = SLOT_BYTES * evictionCount++;
        int victim = firstSlot + (rotation & (SET_BYTES - 1));
        for (int offset = 0; offset < SET_BYTES; offset += SLOT_BYTES) {
            if (slots[firstSlot + offset + RESULT] == MISS) {
                return firstSlot + offset;
            }
            int slot = firstSlot + ((rotation + offset) & (SET_BYTES - 1));
            victim = slots[slot + RESULT] == UNWRITTEN ? slot : victim;
        }
        return victim;
    }

    private int getFirstSlot(long tag, ByteSlice key) {
        return (int) key.computeHash(tag) & (slots.length - SET_BYTES);
    }

    private long getLong(int index) {
        return (long) LONG.get(slots, index);
    }
}
