package dev.untaint.runtime.store;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Reads many keys with one iterator, which steps from key to key while they are close together, and seeks otherwise.
 * RocksDB's multi-get is slower for such keys, and its Java binding reports a failed read as an absent key.
 */
final class MergeReader {
    /** About this many steps cost as much as a seek. */
    private static final int MAX_STEPS = 16;

    private final RocksIterator entries;

    /** Null after the last entry. */
    private byte @Nullable [] currentKey;

    /** Halved by each seek that steps did not avoid, so that distant keys cost few steps. */
    private int stepLimit = MAX_STEPS;

    private MergeReader(RocksIterator entries) {
        this.entries = entries;
    }

    /** Sets each element of {@code values} to the value of that element of {@code keys}, which is not empty. */
    static void readValues(RocksDB database, List<byte[]> keys, List<byte @Nullable []> values)
            throws RocksDBException {
        int[] order = new int[keys.size()];
        Arrays.setAll(order, index -> index);
        IntArrays.stableSort(order, (left, right) -> Arrays.compareUnsigned(keys.get(left), keys.get(right)));
        byte[] lastKey = keys.get(order[order.length - 1]);
        // The upper bound keeps the iterator from walking over the tombstones of later keys.
        try (Slice bound = new Slice(Arrays.copyOf(lastKey, lastKey.length + 1));
                ReadOptions options =
                        new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
                RocksIterator entries = database.newIterator(options)) {
            MergeReader reader = new MergeReader(entries);
            reader.seek(keys.get(order[0]));
            for (int index : order) {
                values.set(index, reader.readValue(keys.get(index)));
            }
        }
    }

    /** {@code key} must not precede the key of the previous call. */
    private byte @Nullable [] readValue(byte[] key) throws RocksDBException {
        for (int stepCount = 0; stepCount < stepLimit && isBefore(key); stepCount++) {
            entries.next();
            loadKey();
        }
        if (isBefore(key)) {
            stepLimit = Math.max(1, stepLimit / 2);
            seek(key);
        } else {
            stepLimit = Math.min(MAX_STEPS, stepLimit + 1);
        }
        return Arrays.equals(currentKey, key) ? entries.value() : null;
    }

    private boolean isBefore(byte[] key) {
        return currentKey != null && Arrays.compareUnsigned(currentKey, key) < 0;
    }

    private void seek(byte[] key) throws RocksDBException {
        entries.seek(key);
        loadKey();
    }

    private void loadKey() throws RocksDBException {
        currentKey = entries.isValid() ? entries.key() : null;
        if (currentKey == null) {
            entries.status();
        }
    }
}
