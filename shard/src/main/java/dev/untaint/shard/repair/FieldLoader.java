package dev.untaint.shard.repair;

import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import dev.untaint.shard.key.KeyState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Loads many fields into key states with each read of the store. One thread uses it, until a read fails. */
final class FieldLoader {
    private static final int MAX_READ_FIELDS = 256;

    private final Store store;
    private final List<KeyState> keys = new ArrayList<>();
    private final List<String> fields = new ArrayList<>();
    private final List<byte[]> entryKeys = new ArrayList<>();

    FieldLoader(Store store) {
        this.store = store;
    }

    /** Makes {@code key} have the fields of {@code compensations}, at the latest after {@link #flush}. */
    void add(KeyState key, List<Compensation> compensations) {
        for (Compensation compensation : compensations) {
            if (!key.hasField(compensation.field())) {
                keys.add(key);
                fields.add(compensation.field());
                entryKeys.add(StoreLayout.createFieldKey(key.key, compensation.field()));
            }
            if (keys.size() == MAX_READ_FIELDS) {
                flush();
            }
        }
    }

    void flush() {
        if (keys.isEmpty()) {
            return;
        }

        List<byte @Nullable []> values = store.getAll(entryKeys);
        for (int index = 0; index < keys.size(); index++) {
            StoredField stored = StoredField.decode(values.get(index));
            keys.get(index).addStoredField(fields.get(index), stored);
        }
        keys.clear();
        fields.clear();
        entryKeys.clear();
    }
}
