package dev.untaint.shard.repair;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.shard.key.KeyCache;
import dev.untaint.shard.key.KeyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The compensations of keys that have only a few, and no operations. They stay encoded in their chunks, and are found
 * through primitive arrays: as objects, copying them would dominate the collector's pauses. Only the owner thread
 * changes them.
 *
 * <p>An item is one compensation of the feed. The items of a key form a chain, whose newest item stands for the key.
 */
final class EncodedCompensations implements KeyCache.Overlay {
    static final Codec<FeedItem> ITEM_CODEC = Codecs.get(FeedItem.class);
    static final int NONE = -1;
    private static final int MAX_CHAIN_LENGTH = 8;
    private static final int INDEX_BYTES_PER_ITEM = 50;

    /** The index is split into tables, so that no rehash stalls the owner thread. */
    private static final int TABLE_BITS = 6;

    private final List<byte[]> chunks = new ArrayList<>();

    /** By item: the index of its chunk in the high half, and its offset there. */
    private final LongArrayList addresses = new LongArrayList();

    private final IntArrayList previousItems = new IntArrayList();

    private final BitSet pendingItems = new BitSet();

    /** By item: the position of the record that applied its chain, or 0. */
    private long[] positions = new long[0];

    /** By the hash of a key: its newest item. */
    private final @Nullable Long2IntOpenHashMap[] tables = new Long2IntOpenHashMap[1 << TABLE_BITS];

    private int pendingCount;
    private long chunkBytes;

    long getAllocatedBytes() {
        return chunkBytes + (long) addresses.size() * INDEX_BYTES_PER_ITEM;
    }

    boolean hasPendingKeys() {
        return pendingCount > 0;
    }

    boolean isPending(int item) {
        return pendingItems.get(item);
    }

    /** Adds the compensation of {@code key} at {@code offset}, unless its chain is full or another key has its hash. */
    @SuppressWarnings("ReferenceEquality")
    boolean tryAdd(String key, byte[] chunk, int offset) {
        long hash = ByteSlice.computeHash(0, key);
        Long2IntOpenHashMap table = getTable(hash);
        int previous = table.get(hash);
        if (previous == NONE || !isPending(previous)) {
            previous = NONE;
            pendingCount++;
        } else if (getChainLength(previous) < MAX_CHAIN_LENGTH
                && decodeItem(previous).key().equals(key)) {
            pendingItems.clear(previous);
        } else {
            return false;
        }
        if (chunks.isEmpty() || chunks.getLast() != chunk) {
            chunks.add(chunk);
            chunkBytes += chunk.length;
        }
        table.put(hash, addresses.size());
        pendingItems.set(addresses.size());
        addresses.add((chunks.size() - 1L) << Integer.SIZE | offset);
        previousItems.add(previous);
        return true;
    }

    /** A null {@code field} stands for any. */
    boolean contains(String key, @Nullable String field) {
        return findPendingItem(key, field) != NONE;
    }

    @Nullable Compensation find(String key, String field) {
        int item = findPendingItem(key, field);
        return item == NONE ? null : decodeItem(item);
    }

    void forEachCompensation(Consumer<Compensation> visitor) {
        pendingItems.stream().forEach(item -> decodeChain(item).forEach(visitor));
    }

    /** Removes and returns the pending compensations of {@code key}. */
    List<Compensation> remove(String key) {
        int item = pendingCount == 0 ? NONE : findItem(key);
        List<Compensation> compensations = item == NONE || !isPending(item) ? List.of() : decodeChain(item);
        if (compensations.isEmpty() || !compensations.getFirst().key().equals(key)) {
            return List.of();
        }
        pendingItems.clear(item);
        pendingCount--;
        return compensations;
    }

    /** Returns the latest compensation of each field of the key that {@code item} stands for. */
    List<Compensation> decodeChain(int item) {
        if (previousItems.getInt(item) == NONE) {
            return List.of(decodeItem(item));
        }
        Map<String, Compensation> fields = new LinkedHashMap<>();
        for (int next = item; next != NONE; next = previousItems.getInt(next)) {
            Compensation compensation = decodeItem(next);
            fields.putIfAbsent(compensation.field(), compensation);
        }
        return List.copyOf(fields.values());
    }

    /** The record at {@code position} has applied the pending {@code item}. */
    void markApplied(int item, long position) {
        if (positions.length < addresses.size()) {
            positions = Arrays.copyOf(positions, addresses.size());
        }
        positions[item] = position;
        pendingItems.clear(item);
        pendingCount--;
    }

    /** Writes to {@code key} what {@link #markApplied} has reported after the store's {@code appliedPosition}. */
    @Override
    public void restoreFields(KeyState key, long appliedPosition) {
        int item = positions.length == 0 ? NONE : findItem(key.key);
        if (item != NONE && positions[item] > appliedPosition) {
            for (Compensation compensation : decodeChain(item)) {
                if (compensation.key().equals(key.key)) {
                    key.write(compensation.field(), compensation.base(), positions[item]);
                }
            }
        }
    }

    /** Returns a task for any thread, which sorts the pending items like the store. No item may be added later. */
    Supplier<int[]> createSortTask() {
        BitSet snapshot = (BitSet) pendingItems.clone();
        return () -> {
            int[] items = snapshot.stream().toArray();
            // After its tag, an item has its key in the encoding that the store's entries start with.
            int[] order = StringSorter.sort(items.length, (index, reader) -> {
                positionReader(items[index], reader);
                reader.readByte();
            });
            Arrays.setAll(order, index -> items[order[index]]);
            return order;
        };
    }

    /** Decodes no value. */
    private int findPendingItem(String key, @Nullable String field) {
        int newest = pendingCount == 0 ? NONE : findItem(key);
        if (newest == NONE || !isPending(newest)) {
            return NONE;
        }
        ByteReader reader = new ByteReader(chunks.getFirst());
        for (int item = newest; item != NONE; item = previousItems.getInt(item)) {
            positionReader(item, reader);
            reader.readByte();
            if (reader.readString().equals(key)
                    && (field == null || reader.readString().equals(field))) {
                return item;
            }
        }
        return NONE;
    }

    private int findItem(String key) {
        long hash = ByteSlice.computeHash(0, key);
        Long2IntOpenHashMap table = tables[getTableIndex(hash)];
        return table == null ? NONE : table.get(hash);
    }

    private static int getTableIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - TABLE_BITS));
    }

    private Long2IntOpenHashMap getTable(long hash) {
        int index = getTableIndex(hash);
        Long2IntOpenHashMap table = tables[index];
        if (table == null) {
            table = new Long2IntOpenHashMap();
            table.defaultReturnValue(NONE);
            tables[index] = table;
        }
        return table;
    }

    private int getChainLength(int item) {
        int length = 0;
        for (int next = item; next != NONE; next = previousItems.getInt(next)) {
            length++;
        }
        return length;
    }

    private Compensation decodeItem(int item) {
        ByteReader reader = new ByteReader(chunks.getFirst());
        positionReader(item, reader);
        return (Compensation) ITEM_CODEC.read(reader);
    }

    private void positionReader(int item, ByteReader reader) {
        long address = addresses.getLong(item);
        byte[] chunk = chunks.get((int) (address >>> Integer.SIZE));
        reader.reset(chunk, (int) address, chunk.length - (int) address);
    }
}
