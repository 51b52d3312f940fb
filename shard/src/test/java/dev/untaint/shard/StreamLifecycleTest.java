package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import dev.untaint.protocol.environment.Leases;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leases, failovers, recovery and shutdown. */
class StreamLifecycleTest extends ShardFixture {
    /** A new session's commands wait for the end of the last one's reserved timestamps. */
    private static final long RESERVATION_MILLIS = 1_000;

    @Test
    void twoSecondsWithoutLeaderOnlyDelayCalls() {
        group.stalled = true;
        var command = submit("k", "increment");
        advance(700);
        assertThat(getOutcome(submit("other", "query"))).isEqualTo(Outcome.OK);
        advance(1_300);
        var queryWithoutLease = submit("other", "query");

        group.loseStalledAppends();
        group.electLeader(2);
        settle();
        assertThat(getOutcome(queryWithoutLease)).isEqualTo(Outcome.OK);
        assertThat(getOutcome(command)).isEqualTo(Outcome.OK);
        assertThat(getSteps()).hasSize(1);
    }

    @Test
    void shardFindsNewLeaderWithoutDirective() {
        group.leaderReplica = 2;
        var command = submit("k", "increment");
        advance(100);
        assertThat(getOutcome(command)).isEqualTo(Outcome.OK);
    }

    @Test
    void leaseGrowsWhileCommitsTakeLongerThanIt() {
        for (int commitCount = 0; commitCount < 5; commitCount++) {
            group.stalled = true;
            advance(Leases.DURATION_MILLIS + 500);
            group.resume();
        }
        group.stalled = true;
        advance(Leases.DURATION_MILLIS + 500);
        assertThat(shard.isServing()).isTrue();

        advance(Leases.MAX_EXTENSION_MILLIS - 500);
        assertThat(shard.isServing()).isFalse();
    }

    @Test
    void noStepStartsWithoutLease() {
        group.stalled = true;
        advance(Leases.DURATION_MILLIS);
        var query = submit("k", "query");
        assertThat(query.isDone()).isFalse();

        advance(5_100);
        assertThat(getOutcome(query)).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(service.invocations).isEmpty();
    }

    @Test
    void closedStreamDiscardsUnacknowledgedWrites() {
        long firstId = getResponse(submit("k", "increment")).requestId();
        group.stalled = true;
        var lost = submit("k", "increment");
        group.loseStalledAppends();
        group.closeStream();
        settle();
        assertThat(getOutcome(lost)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertValue("k", 1);
        var next = submit("k", "increment");
        advance(RESERVATION_MILLIS);
        assertThat(getResponse(next).requestId())
                .isGreaterThan(getResponse(lost).requestId())
                .isGreaterThan(firstId);
    }

    @Test
    void oldStoreCatchesUp() {
        submit("k", "increment");
        advance(500);
        InMemoryStore old = store.contents.copy();
        submit("k", "increment");
        advance(500);
        store.contents = old;
        crashAndRestart();
        assertValue("k", 2);
    }

    @Test
    void emptyStoreIsRebuiltFromBaseStateAndRecords() {
        List.of("a", "b", "c", "a").forEach(key -> submit(key, "increment"));
        group.basePosition = 3;
        store.wipe();
        crashAndRestart();
        assertValue("a", 2);
        assertValue("c", 1);
    }

    @Test
    void partialBaseStateIsWiped() {
        submit("k", "increment");
        byte[] stale = StoredField.CODEC.encode(new StoredField(1, new Value.Int(9)));
        store.write(List.of(new Mutation(StoreLayout.createFieldKey("stale", "n"), stale)), -1);
        crashAndRestart();
        assertValue("k", 1);
        assertThat(getBody(submit("stale", "query"))).isEqualTo("Absent[]");
    }

    @Test
    void corruptStoreIsRebuilt() {
        submit("k", "increment");
        crashAndRestart();
        store.corrupt = true;
        assertThat(getOutcome(submit("k", "query"))).isEqualTo(Outcome.UNAVAILABLE);
        advance(100);
        assertValue("k", 1);
    }

    @Test
    void storeWithAnIoErrorIsReopenedAndNotWiped() {
        submit("k", "increment");
        store.failed = true;
        advance(1_000);
        assertThat(store.failed).isFalse();
        assertValue("k", 1);

        store.failed = true;
        crashAndRestart();
        advance(1_000);
        assertValue("k", 1);
        assertThat(store.wipeCount).isZero();
    }

    @Test
    void unexpectedExceptionDiscardsTheSessionAndReleasesItsKeys() {
        submit("k", "increment");
        service.define("defective", step -> {
            step.add("n", 100);
            throw new IllegalStateException("injected failure");
        });
        assertThatThrownBy(() -> submit("k", "defective")).hasMessage("injected failure");

        advance(100);
        assertValue("k", 1);
        var next = submit("k", "increment");
        advance(RESERVATION_MILLIS);
        assertThat(getOutcome(next)).isEqualTo(Outcome.OK);
        assertValue("k", 2);
    }

    @Test
    void fullHeapOnTheOwnerThreadDiscardsTheSession() {
        service.define("defective", step -> {
            step.add("n", 100);
            throw new OutOfMemoryError("injected failure");
        });
        assertThatThrownBy(() -> submit("k", "defective")).hasMessage("injected failure");

        advance(100);
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        assertValue("k", 1);
    }

    @Test
    void fullDiskRefusesCommandsAndRecovers() {
        Value megabyte = new Value.Bytes(new byte[1 << 20]);
        service.define("fill", step -> {
            step.put("blob", megabyte);
            return DONE;
        });
        store.full = true;
        IntStream.range(0, 20).forEach(_ -> submit("k", "fill"));
        assertThat(getBody(submit("k", "fill"))).contains("disk");
        assertThat(getOutcome(submit("k", "query"))).isEqualTo(Outcome.OK);

        store.full = false;
        advance(1_100);
        assertThat(getOutcome(submit("k", "fill"))).isEqualTo(Outcome.OK);
    }

    @Test
    void stopFinishesCallsThenReleasesTheStream() {
        service.define("slow", _ -> new StepResult.Sleep(200), _ -> DONE);
        var slow = submit("k", "slow");
        submit("k", "query");
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        shard.stop(() -> stopped.complete(group.released));
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.UNAVAILABLE);

        advance(400);
        assertThat(getOutcome(slow)).isEqualTo(Outcome.OK);
        assertThat(stopped).isCompletedWithValue(true);
        assertThat(group.getRecords(StreamRecord.QueryBatch.class)).hasSize(1);
        assertThat(store.getAppliedPosition()).isEqualTo(group.records.size());
    }

    @Test
    void stopIsBoundedWithoutLog() {
        group.stalled = true;
        var command = submit("k", "increment");
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        shard.stop(() -> stopped.complete(true));
        advance(5_200);
        assertThat(stopped).isDone();
        assertThat(getOutcome(command)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }
}
