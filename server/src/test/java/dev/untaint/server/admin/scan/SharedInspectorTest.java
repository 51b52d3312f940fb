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
    private static final Optional<Inspected> ANSWER =
            Optional.of(new Inspected(0, 0, true, new Counters(0, 0, 0), List.of(), List.of(), List.of()));

    private final List<CompletableFuture<Optional<Inspected>>> questions = new ArrayList<>();
    private int groupQuestionCount;
    private final SharedInspector inspector = new SharedInspector(new ShardInspector() {
        @Override
        public CompletableFuture<Optional<Inspected>> inspect(
                int shardId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects, Duration timeout) {
            questions.add(new CompletableFuture<>());
            return questions.getLast();
        }

        @Override
        public Map<ShardInfo, Optional<Inspected>> inspectGroup(boolean flush, Duration timeout) {
            groupQuestionCount++;
            return Map.of();
        }
    });

    @Test
    void shardHasOneQuestionInFlightAndGetsNoneAfterItsSilence() {
        var answers = List.of(askShard(0), askShard(0), askShard(0));
        assertThat(questions).hasSize(1);

        questions.getLast().complete(ANSWER);
        questions.getLast().complete(Optional.empty());

        assertThat(questions).hasSize(2);
        assertThat(answers)
                .map(CompletableFuture::resultNow)
                .containsExactlyElementsOf(List.of(ANSWER, Optional.empty(), Optional.empty()));
    }

    @Test
    void shardsDoNotWaitForEachOther() {
        assertThat(List.of(askShard(0), askShard(1))).hasSameSizeAs(questions);
    }

    @Test
    void groupIsAskedOnce() {
        inspector.inspectGroup(true, Duration.ZERO);
        inspector.inspectGroup(true, Duration.ZERO);

        assertThat(groupQuestionCount).isOne();
    }

    private CompletableFuture<Optional<Inspected>> askShard(int shardId) {
        return inspector.inspect(shardId, false, List.of(), List.of(), Duration.ZERO);
    }
}
