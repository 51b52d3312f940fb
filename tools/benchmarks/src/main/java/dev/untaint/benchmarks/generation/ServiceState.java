package dev.untaint.benchmarks.generation;

import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.Service;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;

/** A service's code and fields, and the owners of its keys. Thread-safe. */
final class ServiceState {
    private static final int LETTER_COUNT = 26;

    /** No command observes a write in these services. */
    private static final Set<String> UNOBSERVED_SERVICES = Set.of("gateway", "payment", "payout", "notification");

    private final Service service;
    private final Topology topology;
    private final Map<String, HandlerDefinition<?, ?>> handlers;
    private final KeySpace[] keySpaces = new KeySpace[LETTER_COUNT];
    private final int[] shardIds;
    private final IntPredicate isRecorded;
    private final boolean hasRecordedShard;
    private final boolean observed;

    /** {@code isRecorded} selects the ids of the shards whose records this process needs. */
    ServiceState(Service service, Topology topology, IntPredicate isRecorded) {
        this.service = service;
        this.topology = topology;
        this.isRecorded = isRecorded;
        handlers = new HashMap<>(service.handlers());
        Arrays.setAll(keySpaces, _ -> new KeySpace());
        shardIds = topology.getShards().stream()
                .filter(shard -> shard.service().equals(service.name()))
                .mapToInt(ShardInfo::id)
                .toArray();
        hasRecordedShard = Arrays.stream(shardIds).anyMatch(isRecorded);
        observed = !UNOBSERVED_SERVICES.contains(service.name());
    }

    HandlerDefinition<?, ?> getHandler(String name) {
        return Objects.requireNonNull(handlers.get(name), name);
    }

    /** Within one of Tamberlo's services, the first letter of a key determines its kind. */
    KeySpace getKeySpace(String key) {
        return keySpaces[key.charAt(0) - 'a'];
    }

    int getShardId(String key) {
        return shardIds.length == 1
                ? shardIds[0]
                : Objects.requireNonNull(topology.findOwner(service.name(), key))
                        .id();
    }

    boolean isRecorded(String key) {
        return hasRecordedShard && isRecorded.test(getShardId(key));
    }

    /** Returns false if only the key's own shard needs its fields. An event counter never reaches its quota. */
    boolean affectsOtherKeys(String key) {
        return observed && key.charAt(0) != 'e';
    }
}
