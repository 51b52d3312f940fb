package dev.untaint.core.shard;

import static dev.untaint.core.shard.FakeService.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.Leases;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.CallId;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.core.step.Limits;
import dev.untaint.core.step.StepContext;
import dev.untaint.core.step.StepResult;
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
    void childThatAFullDiskLacksIsNotReportedAsEnded() {
        store.full = true;
        List<Long> childIds = new ArrayList<>();
        service.define("send", step -> {
            childIds.add(step.send("remote", "c", "increment", new byte[1 << 19], DELAY_MILLIS));
            return FakeService.DONE;
        });
        for (int index = 0; index < 4; index++) {
            assertThat(getOutcome(submit("k", "send"))).isEqualTo(Outcome.OK);
        }
        fenceAndCommit();
        advance(200);

        receiveFromRemote(new CallMessage.CheckOwners(childIds.stream()
                .map(id -> new CallMessage.OwnedCall(new CallId(id, ""), 0))
                .toList()));

        assertThat(takeMessage(CallMessage.OwnersEnded.class).ids()).isEmpty();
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

    @Test
    void resumedChildWithSpilledMarkerReportsItsOutcomeWhileTheStoreLags() {
        service.define(
                "sleep",
                step -> {
                    step.add("n", 1);
                    return new StepResult.Sleep(1_000);
                },
                _ -> DONE);
        long watermarkMillis = process.getWallMillis();
        exceedMarkerBudget(watermarkMillis);
        CallMessage.Deliver delivery = createDelivery("sleep", watermarkMillis);
        receiveFromRemote(delivery);
        crashAfterNextAppend();
        exceedMarkerBudget(watermarkMillis);
        receiveFromRemote(delivery);
        store.full = true;
        advance(1_100);
        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.OK);

        // Without a lease, new calls wait. Meanwhile the store applies the last step, which deletes the journal.
        group.stalled = true;
        advance(Leases.EXPIRY_MILLIS);
        receiveFromRemote(delivery);
        store.full = false;
        advance(1_100);
        resumeLog();
        advance(500);

        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.OK);
        assertValue("c", 10_001);
    }

    private void exceedMarkerBudget(long watermarkMillis) {
        for (int index = 0; index < 5_000; index++) {
            receiveFromRemote(createDelivery(watermarkMillis));
        }
        takeMessages(CallMessage.ChildEnded.class);
    }

    private CallMessage.Deliver createDelivery(long watermarkMillis) {
        return createDelivery("increment", watermarkMillis);
    }

    private CallMessage.Deliver createDelivery(String handler, long watermarkMillis) {
        advance(1);
        var child = new RequestInfo(Ids.create(process.getWallMillis(), REMOTE, false, 0), 1, "bob", TraceId.NONE);
        return new CallMessage.Deliver(
                child, 0, "c", handler, NO_INPUT, process.getWallMillis(), watermarkMillis, 0, null);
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
