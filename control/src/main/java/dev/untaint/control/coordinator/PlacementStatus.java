package dev.untaint.control.coordinator;

import dev.untaint.model.placement.MemberReport;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.model.topology.Topology;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The placement as a replica of the metadata group knows it. Only the leader has {@code reports}, by node id.
 *
 * @param awaitsHeartbeats the leader is new, so a missing report does not mean that its process is down
 */
public record PlacementStatus(
        Topology topology,
        PlacementState.Snapshot state,
        Map<Integer, MemberReport> reports,
        boolean awaitsHeartbeats) {
    /** Returns null unless the process has recently reported the shard. */
    public @Nullable ShardReport findShardReport(int nodeId, int shardId) {
        MemberReport report = reports.get(nodeId);
        return report == null ? null : report.findShard(shardId);
    }

    /** Returns the number of shards for which no process reports {@code role}. */
    public long countShardsWithout(ShardReport.Role role) {
        return topology.getShards().size()
                - reports.values().stream()
                        .flatMap(report -> report.shards().stream())
                        .filter(shard -> shard.role() == role && topology.findShard(shard.shardId()) != null)
                        .mapToInt(ShardReport::shardId)
                        .distinct()
                        .count();
    }
}
