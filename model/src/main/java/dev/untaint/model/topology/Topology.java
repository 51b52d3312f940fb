package dev.untaint.model.topology;

import static java.util.stream.Collectors.groupingBy;

import dev.untaint.model.topology.LayoutChange.SplitShard;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable routing table: the shards, the owner of each key, and the log group of each stream. It is the initial
 * layout of the cluster file after a list of {@link LayoutChange changes}, whose length is its version.
 *
 * <p>A key's hash selects one of its service's initial shards. A second hash selects among the shards that have been
 * split from that one, each of which owns one range of it.
 */
public final class Topology {
    private static final long SPLIT_HASH_COUNT = 1L << 31;

    private final int initialGroupCount;
    private final List<ShardInfo> initialShards;
    private final long initialDigest;
    private final List<LayoutChange> changes;
    private final int groupCount;
    private final List<ShardInfo> shards;
    private final Map<Integer, ShardInfo> shardsById = new LinkedHashMap<>();
    private final Map<String, List<ShardInfo>> initialShardsByService;
    private final Set<String> retiredServices = new HashSet<>();

    /** Each list is in the order of the changes, so its first hashes decrease. */
    private final Map<Integer, List<SplitShard>> splitsBySource = new HashMap<>();

    /** Creates the initial layout. */
    public Topology(int groupCount, List<ShardInfo> shards) {
        this(groupCount, shards, List.of());
    }

    private Topology(int initialGroupCount, List<ShardInfo> initialShards, List<LayoutChange> changes) {
        this.initialGroupCount = initialGroupCount;
        this.initialShards = List.copyOf(initialShards);
        this.changes = List.copyOf(changes);
        long digest = initialGroupCount;
        for (ShardInfo shard : initialShards) {
            shardsById.put(shard.id(), shard);
            digest += HashCommon.murmurHash3(
                    (long) Objects.hash(shard.id(), shard.service(), shard.index(), shard.group()));
        }
        initialDigest = digest;
        changes.forEach(this::applyChange);
        groupCount = initialGroupCount
                + (int) changes.stream()
                        .filter(LayoutChange.AddGroup.class::isInstance)
                        .count();
        shards = List.copyOf(shardsById.values());
        Stream<ShardInfo> addedShards = changes.stream()
                .flatMap(change ->
                        change instanceof LayoutChange.AddService added ? added.shards().stream() : Stream.empty());
        initialShardsByService = Stream.concat(initialShards.stream(), addedShards)
                .map(shard -> getShard(shard.id()))
                .sorted(Comparator.comparingInt(ShardInfo::index))
                .collect(groupingBy(ShardInfo::service));
    }

    private void applyChange(LayoutChange change) {
        switch (change) {
            case LayoutChange.AddGroup _ -> {}
            case LayoutChange.AddService added -> added.shards().forEach(shard -> shardsById.put(shard.id(), shard));
            case LayoutChange.SetRetired(String service, boolean retired, long _)
            when retired -> retiredServices.add(service);
            case LayoutChange.SetRetired(String service, boolean _, long _) -> retiredServices.remove(service);
            case LayoutChange.MoveStream(int shardId, int group) -> {
                ShardInfo shard = getShard(shardId);
                shardsById.put(shardId, new ShardInfo(shardId, shard.service(), shard.index(), group));
            }
            case SplitShard split -> {
                String service = getShard(split.sourceShardId()).service();
                shardsById.put(split.shardId(), new ShardInfo(split.shardId(), service, split.index(), split.group()));
                splitsBySource
                        .computeIfAbsent(split.sourceShardId(), _ -> new ArrayList<>())
                        .add(split);
            }
        }
    }

    /** Returns the initial layout after {@code allChanges}. */
    public Topology withChanges(List<LayoutChange> allChanges) {
        return allChanges.equals(changes) ? this : new Topology(initialGroupCount, initialShards, allChanges);
    }

    public Topology withNextChange(LayoutChange change) {
        return withChanges(Stream.concat(changes.stream(), Stream.of(change)).toList());
    }

    public List<LayoutChange> getChanges() {
        return changes;
    }

    public int getVersion() {
        return changes.size();
    }

    /** Returns a hash of the initial layout, on which all nodes of a cluster must agree. */
    public long getInitialDigest() {
        return initialDigest;
    }

    public int getGroupCount() {
        return groupCount;
    }

    /** Returns the shards of {@code service} in an order that all nodes share, and to which a split appends. */
    public List<ShardInfo> listShardsInSplitOrder(String service) {
        Stream<ShardInfo> splitShards = changes.stream()
                .flatMap(change ->
                        change instanceof SplitShard split ? Stream.of(getShard(split.shardId())) : Stream.empty())
                .filter(shard -> shard.service().equals(service));
        return Stream.concat(initialShardsByService.getOrDefault(service, List.of()).stream(), splitShards)
                .toList();
    }

    public List<ShardInfo> getShards() {
        return shards;
    }

    public boolean hasService(String service) {
        return initialShardsByService.containsKey(service);
    }

    public boolean isRetired(String service) {
        return retiredServices.contains(service);
    }

    public @Nullable ShardInfo findShard(int shardId) {
        return shardsById.get(shardId);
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
        List<ShardInfo> candidates = initialShardsByService.get(service);
        if (candidates == null) {
            return null;
        }
        ShardInfo owner = candidates.get(Math.floorMod(HashCommon.murmurHash3(key.hashCode()), candidates.size()));
        return splitsBySource.isEmpty() ? owner : getShard(followSplits(owner.id(), key));
    }

    /**
     * Returns the present owner of a key that {@code shardId} owns or once owned. The result is {@code shardId} itself
     * if this topology is older than that shard.
     */
    public int followSplits(int shardId, String key) {
        return splitsBySource.isEmpty() ? shardId : followSplits(shardId, getSplitHash(key));
    }

    /** Like {@link #followSplits(int, String)}, for a key's {@link #getSplitHash split hash}. */
    public int followSplits(int shardId, int hash) {
        int ownerId = shardId;
        for (SplitShard split; (split = findSplit(ownerId, hash)) != null; ) {
            ownerId = split.shardId();
        }
        return ownerId;
    }

    private @Nullable SplitShard findSplit(int shardId, int hash) {
        for (SplitShard split : splitsBySource.getOrDefault(shardId, List.of())) {
            if (hash >= split.firstHash()) {
                return split;
            }
        }
        return null;
    }

    /** Returns a non-negative hash that is independent of the one that selects the initial shard. */
    public static int getSplitHash(String key) {
        return (int) (HashCommon.murmurHash3((long) key.hashCode()) >>> (Integer.SIZE + 1));
    }

    /** Returns the expected fraction of its service's keys that a shard owns. */
    public double getKeyShare(int shardId) {
        int initialCount = initialShardsByService
                .getOrDefault(getShard(shardId).service(), List.of())
                .size();
        return (double) (getEndHash(shardId) - getFirstHash(shardId)) / SPLIT_HASH_COUNT / initialCount;
    }

    /** Returns the change that gives the upper half of the range of {@code sourceShardId} to a new shard. */
    public SplitShard createSplit(int sourceShardId, ShardInfo shard) {
        int middleHash = (int) ((getFirstHash(sourceShardId) + getEndHash(sourceShardId)) / 2);
        return new SplitShard(sourceShardId, shard.id(), shard.index(), shard.group(), middleHash);
    }

    /** Returns whether {@code split} leaves a range of hashes to both shards. */
    public boolean isWithinRange(SplitShard split) {
        return getFirstHash(split.sourceShardId()) < split.firstHash()
                && split.firstHash() < getEndHash(split.sourceShardId());
    }

    private long getFirstHash(int shardId) {
        for (LayoutChange change : changes) {
            if (change instanceof SplitShard split && split.shardId() == shardId) {
                return split.firstHash();
            }
        }
        return 0;
    }

    private long getEndHash(int shardId) {
        Map<Integer, Long> endHashes = new HashMap<>();
        for (LayoutChange change : changes) {
            if (change instanceof SplitShard split) {
                endHashes.put(split.shardId(), endHashes.getOrDefault(split.sourceShardId(), SPLIT_HASH_COUNT));
                endHashes.put(split.sourceShardId(), (long) split.firstHash());
            }
        }
        return endHashes.getOrDefault(shardId, SPLIT_HASH_COUNT);
    }
}
