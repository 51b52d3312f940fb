package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepContext;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pending sends, pending effects and markers take bounded memory, and refuse no commands. */
class OutboxSpillTest extends ShardFixture {
    private static final int ENTRY_COUNT = 25_000;
    private static final long DELAY_MILLIS = 10_000;

    @BeforeEach
    void restartWithSmallBudget() {
        options = new ShardOptions(Limits.DEFAULTS, true, 1 << 20, 10_000);
        crashAndRestart();
    }

    @Test
    void delayedEffectsAreSpilledAndRunInOrderUnlessCancelled() {
        List<Long> effectIds = createEntries(ENTRY_COUNT, step -> step.emit("email", NO_INPUT, DELAY_MILLIS));
        assertBoundedAlsoAfterRestart();
        assertThat(shard.getMetrics().pendingEffects()).isEqualTo(ENTRY_COUNT);

        group.stage(new FeedItem.MemberEffect(effectIds.remove(ENTRY_COUNT / 2), 1, "email", NO_INPUT));
        fenceAndCommit();
        advance(DELAY_MILLIS);
        assertThat(group.getRecords(StreamRecord.EffectResolved.class))
                .extracting(StreamRecord.EffectResolved::status)
                .containsExactly(EffectStatus.CANCELLED);
        assertBounded();

        for (int index = 0; index < service.executions.size(); index++) {
            service.executions.get(index).onCompletion().accept(true);
            settle();
        }
        assertThat(service.executions.stream()
                        .map(FakeService.Attempt::effectId)
                        .toList())
                .isEqualTo(effectIds);
        assertThat(shard.getMetrics().pendingEffects()).isZero();
    }

    @Test
    void largePayloadsLeaveMemory() {
        createEntries(8, step -> step.emit("email", new byte[1 << 20], DELAY_MILLIS));
        createEntries(8, step -> step.send("local", "c", "increment", new byte[1 << 20], DELAY_MILLIS));
        assertBoundedAlsoAfterRestart();
        advance(DELAY_MILLIS);
        assertThat(service.executions).hasSize(8);
        assertValue("c", 8);
    }

    @Test
    void delayedChildrenAreSpilledAndRunOnceUnlessUndone() {
        List<Long> childIds =
                createEntries(ENTRY_COUNT, step -> step.send("local", "c", "increment", NO_INPUT, DELAY_MILLIS));
        assertBoundedAlsoAfterRestart();

        group.undoneIds.addAll(childIds.subList(10_000, 15_000));
        fenceAndCommit();
        assertBounded();
        assertThat(group.summary).extracting("pendingSends", "finishedEpoch").containsExactly(20_000L, 1);

        advance(DELAY_MILLIS);
        assertValue("c", 20_000);
    }

    @Test
    void childrenOfSilentReceiverAreSpilled() {
        createEntries(ENTRY_COUNT, step -> step.send("remote", "c", "increment", NO_INPUT, 0));
        assertBoundedAlsoAfterRestart();
        assertThat(shard.getMetrics().pendingSends()).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void spilledMarkersRejectDuplicatesUntilTheyExpire() {
        long watermarkMillis = process.getWallMillis();
        List<CallMessage.Deliver> deliveries = new ArrayList<>();
        for (int index = 0; index < 10_000; index++) {
            deliveries.add(createDelivery(watermarkMillis));
            receiveFromRemote(deliveries.getLast());
        }
        assertBoundedAlsoAfterRestart();
        deliveries.forEach(this::receiveFromRemote);
        assertValue("c", 10_000);

        receiveFromRemote(createDelivery(process.getWallMillis()));
        advance(1_100);
        assertThat(group.getRecords(StreamRecord.MarkersExpired.class).stream()
                        .mapToInt(expired -> expired.childIds().length)
                        .sum())
                .isEqualTo(10_000);
    }

    private CallMessage.Deliver createDelivery(long watermarkMillis) {
        advance(1);
        var child = new RequestInfo(Ids.create(process.getWallMillis(), REMOTE, false, 0), 1, "bob", TraceId.NONE);
        return new CallMessage.Deliver(
                child, 0, "c", "increment", NO_INPUT, process.getWallMillis(), watermarkMillis, 0, null);
    }

    private List<Long> createEntries(int count, ToLongFunction<StepContext> op) {
        List<Long> ids = new ArrayList<>();
        service.define("create", step -> {
            IntStream.range(0, count).forEach(_ -> ids.add(op.applyAsLong(step)));
            return DONE;
        });
        assertThat(getOutcome(submit("k", "create"))).isEqualTo(Outcome.OK);
        return ids;
    }

    private void assertBoundedAlsoAfterRestart() {
        assertBounded();
        crashAndRestart();
        assertThat(shard.getMetrics().outboxMemoryBytes()).isLessThan(options.cacheBytes());
        assertBounded();
    }

    private void assertBounded() {
        advance(500);
        assertThat(shard.getMetrics().outboxMemoryBytes()).isLessThan(options.cacheBytes());
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
    }
}
