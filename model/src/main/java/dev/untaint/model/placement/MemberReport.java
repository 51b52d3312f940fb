package dev.untaint.model.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a process tells the coordinator. {@code processId} is random, and changes with each start. */
public record MemberReport(Member member, long processId, boolean stopping, List<ShardReport> shards) {
    public @Nullable ShardReport findShard(int shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId() == shardId)
                .findFirst()
                .orElse(null);
    }
}
