package dev.untaint.server.replica;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the shards of one log group questions. An answer is empty if the shard stays silent for {@code timeout}. */
public interface ShardInspector {
    CompletableFuture<Optional<Inspected>> inspect(
            int shardId,
            boolean flush,
            List<InspectionMessage.KeyPreview> keys,
            List<InspectionMessage.EffectPreview> effects,
            Duration timeout);

    /** Asks the shards at once, without keys or effects, and returns those that answer. */
    default List<Integer> selectResponding(List<Integer> shardIds, boolean flush, Duration timeout) {
        var responses = shardIds.stream()
                .map(shardId -> Map.entry(shardId, inspect(shardId, flush, List.of(), List.of(), timeout)))
                .toList();
        return responses.stream()
                .filter(response -> response.getValue().join().isPresent())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Asks all shards of the group at once, without keys or effects, and waits for them. */
    Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout);
}
