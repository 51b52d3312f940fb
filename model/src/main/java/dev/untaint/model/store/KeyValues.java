package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some fields of one key. An absent value stands for a deletion. */
public record KeyValues(String key, List<Entry> fields) {
    private static final int ENTRY_OVERHEAD_BYTES = 16;

    /** One field. */
    public record Entry(String name, Value value) {}

    /** Adds an entry of {@link Table#FIELD} to the last of {@code keys}, or else as a further one. */
    public static void addStoreEntry(List<KeyValues> keys, byte[] entryKey, byte @Nullable [] value) {
        var reader = new ByteReader(entryKey, 1, entryKey.length - 1);
        String key = reader.readString();
        if (keys.isEmpty() || !keys.getLast().key.equals(key)) {
            keys.add(new KeyValues(key, new ArrayList<>()));
        }
        String name = new String(
                entryKey, reader.getPosition(), entryKey.length - reader.getPosition(), StandardCharsets.UTF_8);
        keys.getLast().fields.add(new Entry(name, StoredField.decode(value).value()));
    }

    /** Returns the fields that {@code record} writes, in order. */
    public static List<KeyValues> listWrites(StreamRecord record) {
        List<KeyValues> keys = new ArrayList<>(1);
        StoreLayout.forEachMutation(1, record, mutation -> {
            if (mutation.key()[0] == Table.FIELD.getTag()) {
                addStoreEntry(keys, mutation.key(), mutation.value());
            }
        });
        return keys;
    }

    /** Returns about the length of the encoding. */
    public long estimateBytes() {
        long bytes = key.length();
        for (Entry entry : fields) {
            bytes += ENTRY_OVERHEAD_BYTES
                    + entry.name.length()
                    + (entry.value instanceof Value.Bytes(byte[] content) ? content.length : 0);
        }
        return bytes;
    }
}
