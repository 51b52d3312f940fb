package dev.untaint.server.admin.scan;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.EffectPreview;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.server.replica.ShardInspector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets the tasks of one scan ask the shards as if they were one caller. The group is asked once. A shard has one
 * question in flight, and is not asked again once it has stayed silent. Thread-safe.
 */
final class SharedInspector implements ShardInspector {
    private final ShardInspector shards;
    private final Map<Integer, CompletableFuture<Boolean>> respondedByShard = new HashMap<>();
    private @Nullable Map<ShardInfo, Optional<Inspected>> groupResponses;

    SharedInspector(ShardInspector shards) {
        this.shards = shards;
    }

    @Override
    public synchronized CompletableFuture<Optional<Inspected>> inspect(
            int shardId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects, Duration timeout) {
        CompletableFuture<Optional<Inspected>> response = respondedByShard
                .getOrDefault(shardId, CompletableFuture.completedFuture(true))
                .thenCompose(responded -> responded
                        ? shards.inspect(shardId, flush, keys, effects, timeout)
                        : CompletableFuture.completedFuture(Optional.empty()));
        respondedByShard.put(shardId, response.thenApply(Optional::isPresent));
        return response;
    }

    @Override
    public synchronized Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
        if (groupResponses == null) {
            groupResponses = shards.inspectGroup(flush, timeout);
        }
        return groupResponses;
    }
}
