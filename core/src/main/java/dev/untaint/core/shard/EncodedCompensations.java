package dev.untaint.core.shard;

import dev.untaint.core.codec.ByteReader;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.repair.FeedItem.Compensation;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of keys that have only a few, left encoded in their chunks and found through primitive arrays.
 * Decoded, they would be a dozen long-lived objects each, whose copying dominates the collector's pauses.
 */
final class EncodedCompensations {
    static final Codec<FeedItem> ITEM_CODEC = Codecs.get(FeedItem.class);

    private static final int MAX_CHAIN_LENGTH = 8;
    private static final int NONE = -1;

    /** By item: its chunk, or null once it is removed. */
    private final List<byte @Nullable []> chunks = new ArrayList<>();

    private final IntArrayList offsets = new IntArrayList();
    /** By item: the previous one whose key has the same hash code. */
    private final IntArrayList previousItems = new IntArrayList();

    private final Int2IntOpenHashMap lastItems = new Int2IntOpenHashMap();
    private int remainingCount;
    private int sweepItem;

    EncodedCompensations() {
        lastItems.defaultReturnValue(NONE);
    }

    boolean isEmpty() {
        return remainingCount == 0;
    }

    /** Adds the compensation of {@code key} at {@code offset}, or returns false if that would slow down lookups. */
    boolean tryAdd(String key, byte[] chunk, int offset) {
        int last = lastItems.get(key.hashCode());
        int length = 0;
        for (int item = last; item != NONE; item = previousItems.getInt(item)) {
            length++;
        }
        if (length >= MAX_CHAIN_LENGTH) {
            return false;
        }
        lastItems.put(key.hashCode(), chunks.size());
        chunks.add(chunk);
        offsets.add(offset);
        previousItems.add(last);
        remainingCount++;
        return true;
    }

    /** Removes the items of {@code key}, and returns the latest compensation of each field. */
    Map<String, Compensation> remove(String key) {
        int last = lastItems.get(key.hashCode());
        if (last == NONE) {
            return Map.of();
        }
        Map<String, Compensation> fields = new LinkedHashMap<>(4);
        for (int item = last; item != NONE; item = previousItems.getInt(item)) {
            Compensation compensation = decodeItem(item);
            if (compensation != null && compensation.key().equals(key)) {
                fields.putIfAbsent(compensation.field(), compensation);
                chunks.set(item, null);
                remainingCount--;
            }
        }
        return fields;
    }

    /** Returns the key of the next item that is not removed, or null after the last. */
    @Nullable String takeNextKey() {
        while (sweepItem < chunks.size()) {
            Compensation compensation = decodeItem(sweepItem++);
            if (compensation != null) {
                return compensation.key();
            }
        }
        return null;
    }

    boolean hasNextKey() {
        return sweepItem < chunks.size();
    }

    private @Nullable Compensation decodeItem(int item) {
        byte[] chunk = chunks.get(item);
        int offset = offsets.getInt(item);
        return chunk == null
                ? null
                : (Compensation) ITEM_CODEC.read(new ByteReader(chunk, offset, chunk.length - offset));
    }
}
