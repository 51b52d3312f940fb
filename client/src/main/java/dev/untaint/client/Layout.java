package dev.untaint.client;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * The log groups and shards that the cluster uses.
 *
 * @param version the number of completed changes
 * @param change the change in progress
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record Layout(
        int version,
        int logGroups,
        List<Shard> shards,
        @Nullable Change change) {
    /** {@code keyShare} is the expected fraction of the service's keys. */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record Shard(String node, String service, int shardId, int logGroup, double keyShare, boolean retired) {}

    /** {@code waitingFor} names what the change needs next, or is empty. */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record Change(String description, long copiedBytes, int handoverAttempts, String waitingFor) {}

    public Optional<Shard> findShard(String nodeName) {
        return shards.stream().filter(shard -> shard.node.equals(nodeName)).findFirst();
    }

    /** Returns the first of the log groups with the fewest shards. */
    public int findLeastUsedGroup() {
        return IntStream.range(0, logGroups)
                .boxed()
                .min(Comparator.comparingLong(group ->
                        shards.stream().filter(shard -> shard.logGroup == group).count()))
                .orElseThrow();
    }
}
