package dev.untaint.core.coordinator;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.placement.MemberReport;
import dev.untaint.core.placement.ShardReport;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The placement as a replica of the metadata group knows it. Only the leader has {@code reports}, by node id. */
public record PlacementStatus(Topology topology, PlacementState.Snapshot state, Map<Integer, MemberReport> reports) {
    /** Returns null unless the process has recently reported the shard. */
    public @Nullable ShardReport findShardReport(int nodeId, int shardId) {
        MemberReport report = reports.get(nodeId);
        return report == null ? null : report.findShard(shardId);
    }

    /** Returns the number of shards for which no process reports {@code role}, without those of retired services. */
    public long countShardsWithout(ShardReport.Role role) {
        Set<Integer> reportedIds = reports.values().stream()
                .flatMap(report -> report.shards().stream())
                .filter(shard -> shard.role() == role)
                .map(ShardReport::shardId)
                .collect(Collectors.toSet());
        return topology.getShards().stream()
                .filter(shard -> !reportedIds.contains(shard.id()) && !topology.isRetired(shard.service()))
                .count();
    }
}
