package dev.untaint.core.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The immutable routing table: the shards, the owner of each key, and the log group of each stream. */
public final class Topology {
    private final int groupCount;
    private final List<ShardInfo> shards;
    private final Map<Integer, ShardInfo> shardsById;
    private final Map<String, List<ShardInfo>> shardsByService;

    public Topology(int groupCount, List<ShardInfo> shards) {
        this.groupCount = groupCount;
        this.shards = List.copyOf(shards);
        this.shardsById = shards.stream().collect(toMap(ShardInfo::id, shard -> shard));
        this.shardsByService = shards.stream()
                .sorted(Comparator.comparingInt(ShardInfo::index))
                .collect(groupingBy(ShardInfo::service));
    }

    public int getGroupCount() {
        return groupCount;
    }

    public List<ShardInfo> getShards() {
        return shards;
    }

    public ShardInfo getShard(int shardId) {
        ShardInfo shard = shardsById.get(shardId);
        if (shard == null) {
            throw new IllegalArgumentException("unknown shardId " + shardId);
        }
        return shard;
    }

    /** Returns the shard that owns {@code key}, or null if {@code service} is unknown. */
    public @Nullable ShardInfo findOwner(String service, String key) {
        List<ShardInfo> candidates = shardsByService.get(service);
        if (candidates == null) {
            return null;
        }
        return candidates.get(Math.floorMod(HashCommon.murmurHash3(key.hashCode()), candidates.size()));
    }
}
