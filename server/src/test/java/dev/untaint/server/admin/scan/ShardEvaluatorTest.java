package dev.untaint.server.admin.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.Counters;
import dev.untaint.protocol.message.InspectionMessage.EffectPreview;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import dev.untaint.server.replica.ShardInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The shards run on simulated time, which advances only while the evaluator waits for an answer. */
class ShardEvaluatorTest {
    private static final int SHARD_COUNT = 10;
    private static final long RESPONSE_MILLIS = 100;

    private final List<ShardInfo> shards = IntStream.range(0, SHARD_COUNT)
            .mapToObj(id -> new ShardInfo(id, "ledger", id, 0))
            .toList();
    private final Set<Integer> silentShardIds = new HashSet<>();
    private final Set<Integer> busyShardIds = new HashSet<>();
    private final List<String> evaluatedKeys = new ArrayList<>();
    private long nowMillis;
    private int unevaluatedCount;

    @Test
    void shardsEvaluateInParallelWithOneBatchEach() {
        ShardEvaluator evaluator = evaluateKeys(shards, 3_000);

        assertThat(evaluatedKeys).hasSize(SHARD_COUNT * 3_000).doesNotHaveDuplicates();
        assertThat(evaluator.getUnresponsiveShards()).isEmpty();
        assertThat(nowMillis).isEqualTo(3 * RESPONSE_MILLIS);
    }

    @Test
    void unresponsiveShardsTimeOutTogetherAndAreReportedOnlyIfTheyHaveWork() {
        IntStream.range(1, SHARD_COUNT).forEach(silentShardIds::add);

        ShardEvaluator evaluator = evaluateKeys(shards.subList(0, 6), 3_000);

        assertThat(evaluatedKeys).hasSize(3_000);
        assertThat(unevaluatedCount).isEqualTo(5 * 3_000);
        assertThat(evaluator.getUnresponsiveShards()).containsExactlyInAnyOrderElementsOf(shards.subList(1, 6));
        assertThat(nowMillis).isLessThan(6_000);
    }

    private ShardEvaluator evaluateKeys(List<ShardInfo> owners, int keysPerShard) {
        ShardEvaluator evaluator = new ShardEvaluator(new SimulatedShards());
        for (int index = 0; index < keysPerShard * owners.size(); index++) {
            String key = "key-" + index;
            evaluator.evaluateKey(owners.get(index % owners.size()), new KeyPreview(key, List.of()), 0, result -> {
                if (result == null) {
                    unevaluatedCount++;
                } else {
                    assertThat(result.violations()).containsExactly(key);
                    evaluatedKeys.add(key);
                }
            });
        }
        evaluator.flush();
        return evaluator;
    }

    private final class SimulatedShards implements ShardInspector {
        @Override
        public CompletableFuture<Optional<Inspected>> inspect(
                int shardId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects, Duration timeout) {
            assertThat(busyShardIds.add(shardId)).isTrue();
            long dueMillis = nowMillis + (silentShardIds.contains(shardId) ? timeout.toMillis() : RESPONSE_MILLIS);
            return new CompletableFuture<>() {
                @Override
                public Optional<Inspected> join() {
                    nowMillis = Math.max(nowMillis, dueMillis);
                    busyShardIds.remove(shardId);
                    return createResponse(shardId, keys);
                }
            };
        }

        @Override
        public Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
            return shards.stream()
                    .collect(Collectors.toMap(shard -> shard, shard -> createResponse(shard.id(), List.of())));
        }

        private Optional<Inspected> createResponse(int shardId, List<KeyPreview> keys) {
            List<KeyResult> results = keys.stream()
                    .map(key -> new KeyResult(List.of(), List.of(key.key())))
                    .toList();
            return silentShardIds.contains(shardId)
                    ? Optional.empty()
                    : Optional.of(
                            new Inspected(0, 0, true, new Counters(0, 0, 0), results, List.of(), List.of(), List.of()));
        }
    }
}
