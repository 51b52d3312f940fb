package dev.untaint.core.shard;

import dev.untaint.core.repair.FeedItem.Compensation;
import dev.untaint.core.store.Store;
import dev.untaint.core.store.StoreLayout;
import dev.untaint.core.store.StoredField;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Loads many fields into key states with each read of the store. One thread uses it, until a read fails. */
final class FieldLoader {
    private static final int MAX_READ_FIELDS = 256;

    /** The size of values is unknown until they are read, so reads start small, and grow while they stay below this. */
    private static final int SMALL_READ_BYTES = 64 << 10;

    private final Store store;
    private final List<KeyState> keys = new ArrayList<>();
    private final List<String> fields = new ArrayList<>();
    private final List<byte[]> entryKeys = new ArrayList<>();
    private long loadedBytes;
    private int readFieldCount = 16;

    FieldLoader(Store store) {
        this.store = store;
    }

    long getLoadedBytes() {
        return loadedBytes;
    }

    /** Makes {@code key} have the fields of {@code compensations}, at the latest after {@link #flush}. */
    void add(KeyState key, List<Compensation> compensations) {
        List<String> missingFields = new ArrayList<>(0);
        for (Compensation compensation : compensations) {
            if (!key.hasField(compensation.field())) {
                missingFields.add(compensation.field());
            }
        }
        // Close to the store's order, so that each read of a key with many fields covers a short range.
        Collections.sort(missingFields);
        for (String field : missingFields) {
            keys.add(key);
            fields.add(field);
            entryKeys.add(StoreLayout.createFieldKey(key.key, field));
            if (keys.size() == readFieldCount) {
                flush();
            }
        }
    }

    void flush() {
        if (keys.isEmpty()) {
            return;
        }
        long bytesBefore = loadedBytes;
        List<byte @Nullable []> values = store.getAll(entryKeys);
        for (int index = 0; index < keys.size(); index++) {
            StoredField stored = StoredField.decode(values.get(index));
            keys.get(index).addStoredField(fields.get(index), stored);
            loadedBytes += KeyState.getValueBytes(stored.value());
        }
        if (loadedBytes - bytesBefore < SMALL_READ_BYTES) {
            readFieldCount = Math.min(MAX_READ_FIELDS, 4 * readFieldCount);
        }
        keys.clear();
        fields.clear();
        entryKeys.clear();
    }
}
