package dev.untaint.analysis.history;

import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a consumer has read the changes of one service. Positions survive the move of a stream. A split copies them
 * with its keys' records, so a new shard continues from its source's. The encoding is positional, and users keep it.
 */
public record ChangeCursor(int layoutVersion, List<ShardPosition> shards) {
    /** As a position, the end of the stream at the first read. As a loss time, that of the first read. */
    public static final long UNKNOWN = -1;

    /** {@code lossMillis} is the time of the stream's last accepted loss, after which positions were used again. */
    public record ShardPosition(int shardId, long position, long lossMillis) {}

    /** {@code position} is 0 or {@link #UNKNOWN}. */
    public static ChangeCursor createInitial(Topology topology, String service, long position) {
        return new ChangeCursor(
                topology.getVersion(),
                topology.getShards().stream()
                        .filter(shard -> shard.service().equals(service))
                        .map(shard -> new ShardPosition(shard.id(), position, UNKNOWN))
                        .toList());
    }

    /** Returns this cursor with the shards that were split off up to {@code topology}, which must not be older. */
    public ChangeCursor followSplits(Topology topology) {
        List<ShardPosition> next = new ArrayList<>(shards);
        for (LayoutChange change : topology.getChanges().subList(layoutVersion, topology.getVersion())) {
            if (change instanceof LayoutChange.SplitShard split) {
                next.addAll(next.stream()
                        .filter(source -> source.shardId == split.sourceShardId())
                        .map(source -> new ShardPosition(split.shardId(), source.position, source.lossMillis))
                        .toList());
            }
        }
        return new ChangeCursor(topology.getVersion(), next);
    }
}
