package dev.untaint.oracle;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the shard that holds a key's history. Thread-safe. */
final class KeyDirectory {
    private final Map<String, Map<String, Location>> keysByService = new ConcurrentHashMap<>();
    private final BiConsumer<ShardId, String> keyListener;

    record Location(ShardId shard, int key) {}

    KeyDirectory(BiConsumer<ShardId, String> keyListener) {
        this.keyListener = keyListener;
    }

    /** Returns the key's location, which is on {@code shard} if the key is new. The caller holds its monitor. */
    Location register(ShardRecords shard, String key) {
        Location known = find(shard.id.service(), key);
        if (known != null) {
            return known;
        }
        return keysByService
                .computeIfAbsent(shard.id.service(), _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(key, _ -> {
                    keyListener.accept(shard.id, key);
                    return new Location(shard.id, shard.addKey(key));
                });
    }

    @Nullable Location find(String service, String key) {
        Map<String, Location> keys = keysByService.get(service);
        return keys == null ? null : keys.get(key);
    }
}
