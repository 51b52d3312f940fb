package dev.untaint.history;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the keys in each table of one stream's store. Most keys start with an id, and ids increase, so an
 * entry that one batch creates and deletes is above the bound, and needs no tombstone. Not thread-safe.
 */
final class TableBounds implements MutationBatch.StoredKeys {
    /** Reads the store. */
    interface Source {
        /** Returns a key that no stored key whose first byte is {@code tag} exceeds. {@code tag} is not negative. */
        byte[] findLastKey(byte tag) throws IOException;
    }

    private final Source source;

    /** By the first byte of the keys. An element is null until the first deletion in its table. */
    private final byte[] @Nullable [] bounds = new byte[Byte.MAX_VALUE + 1][];

    TableBounds(Source source) {
        this.source = source;
    }

    /** No key that was added may still be on its way to the store. */
    @Override
    public boolean mayContain(byte[] key) throws IOException {
        if (!hasTag(key)) {
            return true;
        }
        if (bounds[key[0]] == null) {
            bounds[key[0]] = source.findLastKey(key[0]);
        }
        return Arrays.compareUnsigned(key, bounds[key[0]]) <= 0;
    }

    /** Takes each key that is written to the store. */
    void addKey(byte[] key) {
        if (hasTag(key) && bounds[key[0]] != null && Arrays.compareUnsigned(key, bounds[key[0]]) > 0) {
            bounds[key[0]] = key;
        }
    }

    private static boolean hasTag(byte[] key) {
        return key.length > 0 && key[0] >= 0;
    }
}
