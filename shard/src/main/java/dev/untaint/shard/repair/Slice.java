package dev.untaint.shard.repair;

import dev.untaint.model.repair.FeedItem.Compensation;
import java.util.List;

/**
 * Compensations of one key that are applied in one event.
 *
 * @param item stands for the key in {@link EncodedCompensations}, or is {@link EncodedCompensations#NONE}
 * @param isWholeKey the key has no other slice
 */
record Slice(String key, int item, List<Compensation> compensations, boolean isWholeKey) {
    private static final int FULL_FIELD_COUNT = 1_024;
    private static final int FULL_CHANGE_BYTES = 2 << 20;

    /** Returns whether a slice, or a batch of slices, takes no further field. */
    static boolean isFull(long fieldCount, long changeBytes) {
        return fieldCount >= FULL_FIELD_COUNT || changeBytes >= FULL_CHANGE_BYTES;
    }

    boolean isEncoded() {
        return item != EncodedCompensations.NONE;
    }

    long getChangeBytes() {
        long changeBytes = 0;
        for (Compensation compensation : compensations) {
            changeBytes += compensation.getChangeBytes();
        }
        return changeBytes;
    }
}
