package dev.untaint.oracle;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the shard that holds a key's history. Thread-safe. */
final class KeyDirectory {
    private final Map<String, Map<String, Location>> keysByService = new ConcurrentHashMap<>();

    record Location(ShardHistory shard, int key) {}

    /** Returns the key's location, which is on {@code shard} if the key is new. The caller holds its monitor. */
    Location register(ShardHistory shard, String key) {
        Location known = find(shard.getId().service(), key);
        if (known != null) {
            return known;
        }
        return keysByService
                .computeIfAbsent(shard.getId().service(), _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(key, _ -> new Location(shard, shard.addKey(key)));
    }

    @Nullable Location find(String service, String key) {
        Map<String, Location> keys = keysByService.get(service);
        return keys == null ? null : keys.get(key);
    }
}
