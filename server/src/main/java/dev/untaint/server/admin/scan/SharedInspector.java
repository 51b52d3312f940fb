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
    private final Map<Integer, CompletableFuture<Boolean>> answeredByShard = new HashMap<>();
    private @Nullable Map<ShardInfo, Optional<Inspected>> groupAnswers;

    SharedInspector(ShardInspector shards) {
        this.shards = shards;
    }

    @Override
    public synchronized CompletableFuture<Optional<Inspected>> inspect(
            int shardId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects, Duration timeout) {
        CompletableFuture<Optional<Inspected>> answer = answeredByShard
                .getOrDefault(shardId, CompletableFuture.completedFuture(true))
                .thenCompose(answered -> answered
                        ? shards.inspect(shardId, flush, keys, effects, timeout)
                        : CompletableFuture.completedFuture(Optional.empty()));
        answeredByShard.put(shardId, answer.thenApply(Optional::isPresent));
        return answer;
    }

    @Override
    public synchronized Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
        if (groupAnswers == null) {
            groupAnswers = shards.inspectGroup(flush, timeout);
        }
        return groupAnswers;
    }
}
