package dev.untaint.server.admin.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.Counters;
import dev.untaint.protocol.message.InspectionMessage.EffectPreview;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.server.replica.ShardInspector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupShardsTest implements ShardInspector {
    private static final Set<Integer> SHARD_IDS =
            IntStream.range(0, 1_000).boxed().collect(Collectors.toSet());

    private final Map<Integer, Integer> queryCounts = new HashMap<>();
    private IntUnaryOperator getMissedCount = _ -> 0;

    @Test
    void liveShardsThatMissTimeoutsAreNoGap() {
        getMissedCount = shardId -> shardId % 4;

        assertThat(GroupShards.flushShards(this, SHARD_IDS, List::copyOf)).isEmpty();
        assertThat(queryCounts).hasSize(1_000).containsEntry(0, 1).containsEntry(999, 4);
    }

    @Test
    void shardThatIsDownOrNeverAnswersIsAGap() {
        getMissedCount = shardId -> shardId == 7 ? Integer.MAX_VALUE : 0;

        assertThat(GroupShards.flushShards(
                        this,
                        SHARD_IDS,
                        ids -> ids.stream().filter(id -> id != 3).toList()))
                .containsExactly(3, 7);
        assertThat(queryCounts).doesNotContainKey(3).containsEntry(7, GroupShards.MAX_FLUSH_ATTEMPTS);
    }

    @Override
    public CompletableFuture<Optional<Inspected>> inspect(
            int shardId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects, Duration timeout) {
        assertThat(flush).isTrue();
        boolean responses = queryCounts.merge(shardId, 1, Integer::sum) > getMissedCount.applyAsInt(shardId);
        return CompletableFuture.completedFuture(Optional.of(
                        new Inspected(0, 0, false, new Counters(0, 0, 0), List.of(), List.of(), List.of(), List.of()))
                .filter(_ -> responses));
    }

    @Override
    public Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
        throw new AssertionError("only the shards on which members wrote are asked");
    }
}
