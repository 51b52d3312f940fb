package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.History;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import dev.untaint.model.store.Table;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads fields from the streams' snapshots. For a field without a retained write, that is its value throughout the
 * retained history. Thread-safe.
 */
final class ExpiredFields {
    private static final int PAGE_BYTES = 256 << 10;

    private final History history;

    /** By shard: what stands for the expired records of a stream that was copied after its snapshot. */
    private final Map<Integer, NavigableMap<byte[], StoredField>> tails = new HashMap<>();

    ExpiredFields(History history) {
        this.history = history;
    }

    StoredField getField(KeyName key, String field) {
        byte[] entryKey = StoreLayout.createFieldKey(key.key(), field);
        StoredField recent = getTail(key.shardId()).get(entryKey);
        if (recent != null) {
            return recent;
        }
        StreamPage.Base page = readSnapshot(key.shardId(), entryKey, 1);
        return !page.keys().isEmpty() && Arrays.equals(page.keys().getFirst(), entryKey)
                ? StoredField.decode(page.values().getFirst())
                : StoredField.ABSENT;
    }

    /** Returns a new map, which may have absent values. */
    Map<String, Value> listFields(KeyName key) {
        byte[] prefix = StoreLayout.createKeyPrefix(key.key());
        NavigableMap<byte[], StoredField> tail = getTail(key.shardId());
        Map<String, Value> fields = new HashMap<>();
        for (byte[] cursor = prefix; cursor != null && StoreLayout.hasPrefix(cursor, prefix); ) {
            StreamPage.Base page = readSnapshot(key.shardId(), cursor, fields.isEmpty() ? PAGE_BYTES / 64 : PAGE_BYTES);
            for (int index = 0;
                    index < page.keys().size()
                            && StoreLayout.hasPrefix(page.keys().get(index), prefix);
                    index++) {
                fields.put(
                        decodeName(page.keys().get(index), prefix),
                        StoredField.decode(page.values().get(index)).value());
            }
            cursor = page.nextCursor();
        }
        tail.tailMap(prefix).entrySet().stream()
                .takeWhile(entry -> StoreLayout.hasPrefix(entry.getKey(), prefix))
                .forEach(entry -> fields.put(
                        decodeName(entry.getKey(), prefix), entry.getValue().value()));
        return fields;
    }

    private static String decodeName(byte[] entryKey, byte[] prefix) {
        return new String(entryKey, prefix.length, entryKey.length - prefix.length, StandardCharsets.UTF_8);
    }

    private StreamPage.Base readSnapshot(int shardId, byte[] firstKey, int maxBytes) {
        return (StreamPage.Base) history.fetchLatest(shardId, 0, firstKey, maxBytes);
    }

    private synchronized NavigableMap<byte[], StoredField> getTail(int shardId) {
        return tails.computeIfAbsent(shardId, this::readTail);
    }

    private NavigableMap<byte[], StoredField> readTail(int shardId) {
        NavigableMap<byte[], StoredField> fields = new TreeMap<>(Arrays::compareUnsigned);
        long position =
                readSnapshot(shardId, StoreLayout.createKeyPrefix(""), 1).basePosition();
        for (long byteCount = PAGE_BYTES;
                byteCount >= PAGE_BYTES / 2
                        && history.fetch(shardId, position, null, PAGE_BYTES) instanceof StreamPage.Records page; ) {
            byteCount = 0;
            for (int index = 0; index < page.records().size(); index++) {
                byte[] record = page.records().get(index);
                byteCount += record.length + 2L * Long.BYTES;
                StoreLayout.forEachMutation(page.positions()[index], StreamRecord.CODEC.decode(record), mutation -> {
                    if (StoreLayout.hasPrefix(mutation.key(), Table.FIELD.getPrefix())) {
                        fields.put(mutation.key(), StoredField.decode(mutation.value()));
                    }
                });
            }
            position = page.lastPosition();
        }
        return fields;
    }
}
