package dev.untaint.server.admin.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.Counters;
import dev.untaint.protocol.message.InspectionMessage.EffectPreview;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.server.replica.ShardInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedInspectorTest {
    private static final Optional<Inspected> RESPONSE =
            Optional.of(new Inspected(0, 0, true, new Counters(0, 0, 0), List.of(), List.of(), List.of(), List.of()));

    private final List<CompletableFuture<Optional<Inspected>>> queries = new ArrayList<>();
    private int groupQueryCount;
    private final SharedInspector inspector = new SharedInspector(new ShardInspector() {
        @Override
        public CompletableFuture<Optional<Inspected>> inspect(
                int shardId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects, Duration timeout) {
            queries.add(new CompletableFuture<>());
            return queries.getLast();
        }

        @Override
        public Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
            groupQueryCount++;
            return Map.of();
        }
    });

    @Test
    void shardHasOneQuestionInFlightAndGetsNoneAfterItsSilence() {
        var responses = List.of(queryShard(0), queryShard(0), queryShard(0));
        assertThat(queries).hasSize(1);

        queries.getLast().complete(RESPONSE);
        queries.getLast().complete(Optional.empty());

        assertThat(queries).hasSize(2);
        assertThat(responses)
                .map(CompletableFuture::resultNow)
                .containsExactlyElementsOf(List.of(RESPONSE, Optional.empty(), Optional.empty()));
    }

    @Test
    void shardsDoNotWaitForEachOther() {
        assertThat(List.of(queryShard(0), queryShard(1))).hasSameSizeAs(queries);
    }

    @Test
    void groupIsAskedOnce() {
        inspector.inspectGroup(true, Duration.ZERO);
        inspector.inspectGroup(true, Duration.ZERO);

        assertThat(groupQueryCount).isOne();
    }

    private CompletableFuture<Optional<Inspected>> queryShard(int shardId) {
        return inspector.inspect(shardId, false, List.of(), List.of(), Duration.ZERO);
    }
}
