package dev.untaint.shard.key;

import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import java.nio.charset.StandardCharsets;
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
public final class KeyState implements KeyView {
    private static final int PRELOAD_FIELDS = 64;
    private static final int PRELOAD_BYTES = 16 << 10;
    private static final int KEY_OVERHEAD_BYTES = 220;
    private static final int UNKNOWN_COUNT = -1;

    /** Recently loaded field names by hash, which keys share. A race between threads only loses an entry. */
    private static final @Nullable String[] LOADED_NAMES = new String[256];

    public final String key;
    public boolean locked;
    /** The key has been used since the cache loaded it, or last considered it for eviction. */
    boolean referenced;

    /** The reservation and the queue of waiting calls, if the key has them. Either keeps it in the cache. */
    public int pinCount;
    /** A command handler has found the key reserved. Before this monotonic time, only confirmed ones start a step. */
    public long contendedUntilMillis = Long.MIN_VALUE;
    /** The last step that wrote the key. A query waits until it is durable. */
    public long lastStepPosition;
    /** What the cache has counted of {@link #getBytes}. */
    long accountedBytes;

    private final Store store;
    private final CachedFields fields = new CachedFields();

    private long lastChangePosition;
    private long bytes;
    private long trimmedBytes;
    private int presentCount = UNKNOWN_COUNT;
    /** The key may have more than {@link #presentCount} fields. */
    private boolean countTruncated;

    private boolean preloaded;
    private boolean complete;

    public KeyState(String key, Store store) {
        this.key = key;
        this.store = store;
        bytes = KEY_OVERHEAD_BYTES + (long) key.length();
    }

    long getBytes() {
        return bytes;
    }

    /** Returns whether the store, at {@code appliedPosition}, has every change. */
    boolean isStored(long appliedPosition) {
        return lastChangePosition <= appliedPosition;
    }

    @Override
    public Value getValue(String field) {
        CachedField cached = findField(field);
        return cached == null ? Value.ABSENT : cached.getValue();
    }

    @Override
    public long getVersion(String field) {
        CachedField cached = findField(field);
        return cached != null && cached.isPresent() ? cached.getPosition() : 0;
    }

    @Override
    public NavigableMap<String, Value> getAll(Limits limits) {
        if (!complete) {
            loadFields(limits.getMaxScanFields(), limits.maxScanBytes());
        }
        long resultBytes = 0;
        for (CachedField cached = fields.getFirst(); cached != null; cached = cached.next) {
            resultBytes += cached.isPresent() ? Limits.getValueBytes(cached.getValue()) : 0;
        }
        Limits.check("get_all", resultBytes, "max_scan_bytes", limits.maxScanBytes());
        Limits.check("get_all", countCachedFields(), "max_scan_fields", limits.getMaxScanFields());
        if (!complete) {
            throw new IllegalStateException("the scan of key " + key + " stopped at " + resultBytes + " bytes");
        }
        NavigableMap<String, Value> result = new TreeMap<>();
        for (CachedField cached = fields.getFirst(); cached != null; cached = cached.next) {
            if (cached.isPresent()) {
                result.put(cached.name, cached.getValue());
            }
        }
        return result;
    }

    @Override
    public int countFields(long limit) {
        if (presentCount == UNKNOWN_COUNT || (countTruncated && presentCount <= limit)) {
            // The margin spares the next steps a scan, even if they delete fields.
            long maxCount = 2 * limit + 1;
            int[] count = {countCachedFields()};
            if (!complete && count[0] < maxCount) {
                scanUncachedFields((_, _) -> ++count[0] < maxCount);
            }
            presentCount = count[0];
            countTruncated = !complete && presentCount >= maxCount;
        }
        return presentCount;
    }

    private int countCachedFields() {
        int count = 0;
        for (CachedField cached = fields.getFirst(); cached != null; cached = cached.next) {
            count += cached.isPresent() ? 1 : 0;
        }
        return count;
    }

    /** Returns whether reading {@code field} needs no access to the store. */
    public boolean hasField(String field) {
        return complete || fields.find(field) != null;
    }

    /** The field must have been read or loaded under the same lock. */
    public void write(String field, Value value, long position) {
        CachedField cached = getOrAddField(field);
        if (presentCount != UNKNOWN_COUNT) {
            presentCount += (value instanceof Value.Absent ? 0 : 1) - (cached.isPresent() ? 1 : 0);
        }
        setValue(cached, value, position);
        lastChangePosition = position;
    }

    /** Drops the fields that the store has, if the key has doubled since the last time. */
    void trim(long appliedPosition) {
        if (bytes < 2 * trimmedBytes) {
            return;
        }
        fields.removeIf(cached -> {
            boolean stored = cached.getPosition() <= appliedPosition;
            bytes -= stored ? cached.getBytes() : 0;
            return stored;
        });
        complete = false;
        trimmedBytes = bytes;
    }

    /** Returns null only for an absent field. */
    private @Nullable CachedField findField(String field) {
        CachedField cached = fields.find(field);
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
        return fields.find(field);
    }

    private void loadFields(int maxCount, long maxValueBytes) {
        long[] remaining = {maxCount, maxValueBytes};
        scanUncachedFields((field, encoded) -> {
            StoredField stored = StoredField.CODEC.decode(encoded);
            addStoredField(internName(field), stored);
            remaining[1] -= Limits.getValueBytes(stored.value());
            return --remaining[0] >= 0 && remaining[1] >= 0;
        });
        complete = remaining[0] >= 0 && remaining[1] >= 0;
    }

    private void scanUncachedFields(BiPredicate<String, byte[]> visitor) {
        byte[] prefix = StoreLayout.createKeyPrefix(key);
        store.scan(prefix, (entryKey, encoded) -> {
            String field = new String(entryKey, prefix.length, entryKey.length - prefix.length, StandardCharsets.UTF_8);
            return fields.find(field) != null || visitor.test(field, encoded);
        });
    }

    /** Caches what the store has for a field that is not cached. */
    public void addStoredField(String field, StoredField stored) {
        setValue(getOrAddField(field), stored.value(), stored.version());
    }

    private CachedField getOrAddField(String field) {
        CachedField cached = fields.find(field);
        if (cached == null) {
            cached = new CachedField(field);
            fields.add(cached);
            bytes += cached.getBytes();
        }
        return cached;
    }

    private void setValue(CachedField cached, Value value, long position) {
        bytes -= cached.getBytes();
        cached.setValue(value, position);
        bytes += cached.getBytes();
    }

    private static String internName(String name) {
        int index = name.hashCode() & (LOADED_NAMES.length - 1);
        String loaded = LOADED_NAMES[index];
        if (loaded != null && loaded.equals(name)) {
            return loaded;
        }
        LOADED_NAMES[index] = name;
        return name;
    }
}
