package dev.untaint.server.replica;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Sends questions to shards, and matches their answers. Thread-safe. A question is forgotten at its timeout. */
public final class ShardInspections implements ShardInspector {
    /** How long to wait for the answer to a flush. A shard waits for its store for half of it. */
    public static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

    private record Query(int shardId, long inspectionId) {}

    private final LogNodeContext node;
    private final Executor owner;
    private final Map<Query, CompletableFuture<InspectionMessage.Response>> pending = new ConcurrentHashMap<>();

    /** A random start keeps a late answer to an earlier process from matching a question of this one. */
    private final AtomicLong lastInspectionId = new AtomicLong(new SecureRandom().nextLong());

    ShardInspections(LogNodeContext node, Executor owner) {
        this.node = node;
        this.owner = owner;
    }

    @Override
    public CompletableFuture<Optional<Inspected>> inspect(
            int shardId,
            boolean flush,
            List<InspectionMessage.KeyPreview> keys,
            List<InspectionMessage.EffectPreview> effects,
            Duration timeout) {
        return queryShard(
                shardId, id -> new InspectionMessage.Inspect(id, flush, keys, effects), Inspected.class, timeout);
    }

    /** Sends what {@code createMessage} returns for a new id. The answer is empty if the shard stays silent. */
    public <T extends InspectionMessage.Response> CompletableFuture<Optional<T>> queryShard(
            int shardId, LongFunction<InspectionMessage> createMessage, Class<T> responseType, Duration timeout) {
        Query query = new Query(shardId, lastInspectionId.incrementAndGet());
        CompletableFuture<InspectionMessage.Response> response = new CompletableFuture<>();
        pending.put(query, response);
        owner.execute(() -> node.send(shardId, createMessage.apply(query.inspectionId)));
        return response.thenApply(message ->
                        Optional.of(message).filter(responseType::isInstance).map(responseType::cast))
                .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> pending.keySet().remove(query));
    }

    @Override
    public Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
        return inspectGroup(this, flush, timeout);
    }

    /** Returns an inspector for which the other shards are silent at once, and not after each timeout. */
    public ShardInspector restrictTo(Set<Integer> liveShardIds) {
        return new ShardInspector() {
            @Override
            public CompletableFuture<Optional<Inspected>> inspect(
                    int shardId,
                    boolean flush,
                    List<InspectionMessage.KeyPreview> keys,
                    List<InspectionMessage.EffectPreview> effects,
                    Duration timeout) {
                return liveShardIds.contains(shardId)
                        ? ShardInspections.this.inspect(shardId, flush, keys, effects, timeout)
                        : CompletableFuture.completedFuture(Optional.empty());
            }

            @Override
            public Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
                return ShardInspections.this.inspectGroup(this, flush, timeout);
            }
        };
    }

    private Map<ShardInfo, Optional<Inspected>> inspectGroup(
            ShardInspector inspector, boolean flush, Duration timeout) {
        Map<ShardInfo, CompletableFuture<Optional<Inspected>>> futures = new LinkedHashMap<>();
        for (ShardInfo shard : node.topology().get().getShards()) {
            if (shard.group() == node.getGroup()) {
                futures.put(shard, inspector.inspect(shard.id(), flush, List.of(), List.of(), timeout));
            }
        }
        Map<ShardInfo, Optional<Inspected>> responses = new LinkedHashMap<>();
        futures.forEach((shard, future) -> responses.put(shard, future.join()));
        return responses;
    }

    void onResponse(int senderNodeId, InspectionMessage.Response response) {
        CompletableFuture<InspectionMessage.Response> future =
                pending.get(new Query(senderNodeId, response.inspectionId()));
        if (future != null) {
            future.complete(response);
        }
    }
}
