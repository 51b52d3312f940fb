package dev.untaint.model.placement;

import dev.untaint.model.step.CodeDigests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a process tells the coordinator.
 *
 * @param processId random, and changes with each start
 * @param starting it is not ready before it has been told that no shard of its service lacks a current standby
 * @param cpuDelayMillis what the process's lack of CPU time adds to a request
 * @param degraded it has lacked CPU time, and has not shown yet that this has ended
 */
public record MemberReport(
        Member member,
        long processId,
        boolean starting,
        boolean stopping,
        long cpuDelayMillis,
        boolean degraded,
        List<ShardReport> shards,
        CodeDigests code) {
    public @Nullable ShardReport findShard(int shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId() == shardId)
                .findFirst()
                .orElse(null);
    }
}
