package dev.untaint.model.store;

import dev.untaint.model.spill.HeapSpillFile;
import dev.untaint.model.spill.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of byte strings that caches a shard's stream.
 *
 * <p>Any thread may read, also during a write or a wipe. Writes and wipes come from background threads, one at a time.
 * A crash may lose any suffix of the writes, so they need no fsync. Each method throws {@link CorruptStoreException}
 * if the data is damaged, and {@link FailedStoreException} after an I/O error. A write that throws anything else, as on
 * a full disk, is retried. Keys that start with a zero byte are free for the implementation's own use.
 */
public interface Store {
    /** Returns the {@code appliedPosition} of the last write, or 0 if the store is empty. */
    long getAppliedPosition();

    byte @Nullable [] get(byte[] key);

    /** Returns the value of each of {@code keys}, or null. It is fastest for keys that are close in the order. */
    default List<byte @Nullable []> getAll(List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(get(key)));
        return values;
    }

    /** Visits the entries whose keys start with {@code prefix}, in unsigned order, until the visitor returns false. */
    void scan(byte[] prefix, BiPredicate<byte[], byte[]> visitor);

    /** Like {@link #scan}, but only for the keys from {@code firstKey} on, which starts with {@code prefix}. */
    default void scanFrom(byte[] prefix, byte[] firstKey, BiPredicate<byte[], byte[]> visitor) {
        scan(prefix, (key, value) -> Arrays.compareUnsigned(key, firstKey) < 0 || visitor.test(key, value));
    }

    /** Atomically applies {@code mutations} in order and saves {@code appliedPosition}, which may be negative. */
    void write(List<Mutation> mutations, long appliedPosition);

    /** Deletes everything but the receipt, even if the data is damaged. */
    void wipe();

    /** Ends a {@link FailedStoreException}. Like a crash, it may lose a suffix of the writes. */
    default void reopen() {}

    /** Like {@link #wipe}, but keeps the files, which may be the last copy, until {@link #deleteDiscardedData}. */
    default void discardData() {
        wipe();
    }

    /** Call it once the store has been rebuilt. */
    default void deleteDiscardedData() {}

    /** Returns the last saved receipt, or null if there is none or it is corrupt. */
    byte @Nullable [] readReceipt();

    /** Replaces the receipt, a short value that is kept apart from the entries. It is fsynced if {@code shouldSync}. */
    void saveReceipt(byte[] receipt, boolean shouldSync);

    /** Returns temporary space on the store's disk. It does not block. */
    default SpillFile createSpillFile() {
        return new HeapSpillFile();
    }

    /** Empties the store, and keeps its entries and its receipt where an operator can find them. */
    void setAside();
}
