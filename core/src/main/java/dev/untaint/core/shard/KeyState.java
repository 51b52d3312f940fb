package dev.untaint.core.shard;

import dev.untaint.core.record.Value;
import dev.untaint.core.store.Store;
import dev.untaint.core.store.StoreLayout;
import dev.untaint.core.store.StoredField;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The lock and the cached fields of one key. The fields belong to the holder of the lock, and otherwise to the owner
 * thread, as does everything else.
 *
 * <p>A field whose last write the store may lack is always cached, even if it is absent. So the store is right about
 * every other field, whatever the background writer is doing. A small key is loaded whole by one scan.
 */
final class KeyState {
    private static final int PRELOAD_FIELDS = 64;
    private static final int PRELOAD_BYTES = 16 << 10;
    private static final int KEY_OVERHEAD_BYTES = 300;
    private static final int FIELD_OVERHEAD_BYTES = 130;
    private static final int UNKNOWN_COUNT = -1;

    /** {@code position} is that of the last write, which may have been a delete. */
    private record CachedField(long position, Value value) {
        static final CachedField ABSENT = new CachedField(0, Value.ABSENT);

        boolean isPresent() {
            return !(value instanceof Value.Absent);
        }
    }

    final String key;
    final ArrayDeque<Call> lockWaiters = new ArrayDeque<>(0);
    boolean locked;
    /** The key has been used since the cache loaded it, or last considered it for eviction. */
    boolean referenced;

    @Nullable KeyReservation reservation;
    /** A command handler has found the key reserved. Before this monotonic time, only confirmed ones start a step. */
    long contendedUntilMillis = Long.MIN_VALUE;
    /** The last step that wrote the key. A query waits until it is durable. */
    long lastStepPosition;
    /** What the cache has counted of {@link #getBytes}. */
    long accountedBytes;

    private final Store store;
    private final Map<String, CachedField> fields = new HashMap<>(4);
    private long lastChangePosition;
    private long bytes;
    private long trimmedBytes;
    private int presentCount = UNKNOWN_COUNT;
    private boolean preloaded;
    private boolean complete;

    KeyState(String key, Store store) {
        this.key = key;
        this.store = store;
        bytes = KEY_OVERHEAD_BYTES + (long) key.length();
    }

    static int getValueBytes(Value value) {
        return value instanceof Value.Bytes(byte[] content) ? content.length : Long.BYTES;
    }

    long getBytes() {
        return bytes;
    }

    /** Returns whether the store, at {@code appliedPosition}, has every change. */
    boolean isStored(long appliedPosition) {
        return lastChangePosition <= appliedPosition;
    }

    Value getValue(String field) {
        return getField(field).value();
    }

    long getVersion(String field) {
        CachedField cached = getField(field);
        return cached.isPresent() ? cached.position() : 0;
    }

    /** Throws {@link StepException} if the fields exceed {@link Limits#MAX_SCAN_BYTES}. */
    NavigableMap<String, Value> getAll() {
        if (!complete) {
            loadFields(Integer.MAX_VALUE, Limits.MAX_SCAN_BYTES);
        }
        NavigableMap<String, Value> result = new TreeMap<>();
        long resultBytes = 0;
        for (Map.Entry<String, CachedField> entry : fields.entrySet()) {
            if (entry.getValue().isPresent()) {
                result.put(entry.getKey(), entry.getValue().value());
                resultBytes += getValueBytes(entry.getValue().value());
            }
        }
        Limits.check("get_all", resultBytes, "max_scan_bytes", Limits.MAX_SCAN_BYTES);
        if (!complete) {
            throw new IllegalStateException("the scan of key " + key + " stopped at " + resultBytes + " bytes");
        }
        return result;
    }

    int countFields() {
        if (presentCount == UNKNOWN_COUNT) {
            int[] count = {
                (int) fields.values().stream().filter(CachedField::isPresent).count()
            };
            if (!complete) {
                scanUncachedFields((_, _) -> ++count[0] > 0);
            }
            presentCount = count[0];
        }
        return presentCount;
    }

    /** Returns whether reading {@code field} needs no access to the store. */
    boolean hasField(String field) {
        return complete || fields.containsKey(field);
    }

    /** The field must have been read or loaded under the same lock. */
    void write(String field, Value value, long position) {
        CachedField after = new CachedField(position, value);
        CachedField before = putField(field, after);
        if (presentCount != UNKNOWN_COUNT) {
            presentCount += (after.isPresent() ? 1 : 0) - (before != null && before.isPresent() ? 1 : 0);
        }
        lastChangePosition = position;
    }

    /** Drops the fields that the store has, if the key has doubled since the last time. */
    void trim(long appliedPosition) {
        if (bytes < 2 * trimmedBytes) {
            return;
        }
        fields.entrySet().removeIf(entry -> {
            boolean stored = entry.getValue().position() <= appliedPosition;
            bytes -= stored ? getFieldBytes(entry.getKey(), entry.getValue()) : 0;
            return stored;
        });
        complete = false;
        trimmedBytes = bytes;
    }

    private CachedField getField(String field) {
        CachedField cached = fields.get(field);
        if (cached != null) {
            return cached;
        }
        if (!preloaded && !complete) {
            preloaded = true;
            loadFields(PRELOAD_FIELDS, PRELOAD_BYTES);
        }
        if (!hasField(field)) {
            addStoredField(field, StoreLayout.readField(store, key, field));
        }
        return fields.getOrDefault(field, CachedField.ABSENT);
    }

    private void loadFields(int maxCount, long maxValueBytes) {
        long[] remaining = {maxCount, maxValueBytes};
        scanUncachedFields((field, encoded) -> {
            StoredField stored = StoredField.CODEC.decode(encoded);
            addStoredField(field, stored);
            remaining[1] -= getValueBytes(stored.value());
            return --remaining[0] >= 0 && remaining[1] >= 0;
        });
        complete = remaining[0] >= 0 && remaining[1] >= 0;
    }

    private void scanUncachedFields(BiPredicate<String, byte[]> visitor) {
        byte[] prefix = StoreLayout.createKeyPrefix(key);
        store.scan(prefix, (entryKey, encoded) -> {
            String field = new String(entryKey, prefix.length, entryKey.length - prefix.length, StandardCharsets.UTF_8);
            return fields.containsKey(field) || visitor.test(field, encoded);
        });
    }

    /** Caches what the store has for a field that is not cached. */
    void addStoredField(String field, StoredField stored) {
        putField(field, new CachedField(stored.version(), stored.value()));
    }

    private @Nullable CachedField putField(String field, CachedField cached) {
        CachedField previous = fields.put(field, cached);
        bytes += getFieldBytes(field, cached) - (previous == null ? 0 : getFieldBytes(field, previous));
        return previous;
    }

    private static long getFieldBytes(String field, CachedField cached) {
        return FIELD_OVERHEAD_BYTES + (long) field.length() + getValueBytes(cached.value());
    }
}
