package dev.untaint.shard;

import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.shard.outbox.Effects;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promise P5: the execution of effects, and their statuses in a repair. */
class EffectsTest extends ShardFixture {
    @Test
    void effectRunsAfterItsAttemptRecordAndIsRetriedUnderOneId() {
        long effectId = emit("email", 100).effectId();
        group.stalled = true;
        advance(200);
        assertThat(service.executions).isEmpty();

        resumeLog();
        service.executions.getLast().onCompletion().accept(false);
        advance(150);
        crashAndRestart();
        advance(50);
        service.executions.getLast().onCompletion().accept(true);
        advance(100);
        crashAndRestart();
        advance(100);
        assertThat(service.executions)
                .extracting(FakeService.Attempt::effectId)
                .containsExactly(effectId, effectId, effectId);
        assertThat(group.getRecords(StreamRecord.EffectAttempted.class)).hasSize(1);
    }

    /** The activation must not release a member's pending effect. */
    @Test
    void effectThatFallsDueInTheFenceIsCancelledOnlyForMember() {
        group.stage(emit("email", 100));
        long survivorId = emit("email", 100).effectId();
        group.fence();
        advance(200);
        assertThat(service.executions).isEmpty();

        group.commit();
        advance(200);
        assertThat(getStatuses()).containsExactly(EffectStatus.CANCELLED);
        assertThat(service.executions).extracting(FakeService.Attempt::effectId).containsExactly(survivorId);
    }

    /** The effect may have been executed before the crash. */
    @Test
    void attemptWithoutOutcomeIsUnknownAndNotRepeated() {
        var effect = emit("reservation", 0);
        group.stage(effect);
        group.fence();
        crashAndRestart();
        group.sendChunk(effect);
        group.commit();
        advance(1_000);
        assertThat(getStatuses()).containsExactly(EffectStatus.UNKNOWN);
        assertThat(service.executions).hasSize(1);
        assertThat(service.compensations).isEmpty();
    }

    @Test
    void attemptsInFlightAreAwaitedWithinTimeout() {
        group.stage(emit("email", 0), emit("reservation", 0), emit("email", 0));
        fenceAndCommit();
        service.executions.get(0).onCompletion().accept(true);
        service.executions.get(1).onCompletion().accept(true);
        settle();
        service.compensations.getFirst().onCompletion().accept(true);
        advance(9_000);
        assertThat(group.summary.finishedEpoch()).isZero();

        advance(1_100);
        assertThat(getStatuses())
                .containsExactly(EffectStatus.IRREVERSIBLE, EffectStatus.COMPENSATED, EffectStatus.UNKNOWN);
        assertThat(group.summary).extracting("pendingEffects", "finishedEpoch").containsExactly(0L, 1);
    }

    @Test
    void compensatorIsRetriedBoundedNumberOfTimes() {
        group.stage(emit("reservation", 0));
        service.executions.getFirst().onCompletion().accept(true);
        fenceAndCommit();
        for (int index = 0; index < service.compensations.size(); index++) {
            service.compensations.get(index).onCompletion().accept(false);
            advance(2_000);
        }
        assertThat(service.compensations).hasSize(6);
        assertThat(getStatuses()).containsExactly(EffectStatus.COMPENSATION_FAILED);
    }

    @ParameterizedTest
    @CsvSource({"55000, 1", "130000, 2"})
    void slowCompensatorThatSucceedsIsReportedAsCompensated(long durationMillis, int callCount) {
        group.stage(emit("reservation", 0));
        service.executions.getFirst().onCompletion().accept(true);
        fenceAndCommit();
        advance(durationMillis);
        service.compensations.getFirst().onCompletion().accept(true);
        advance(100);

        assertThat(service.compensations).hasSize(callCount);
        assertThat(getStatuses()).containsExactly(EffectStatus.COMPENSATED);
    }

    @Test
    void compensatorIsNotCalledWithoutALease() {
        group.stage(emit("reservation", 0));
        service.executions.getFirst().onCompletion().accept(true);
        fenceAndCommit();
        service.compensations.getFirst().onCompletion().accept(false);
        settle();

        group.stalled = true;
        process.skipMillis(Leases.EXPIRY_MILLIS);
        advance(1_000);
        assertThat(service.compensations).hasSize(1);
        resumeLog();
        advance(2_000);
        assertThat(service.compensations).hasSize(2);
    }

    @Test
    void compensatorWaitsOnlyForTheRecordOfItsOwnExecution() {
        var earlier = IntStream.range(0, Effects.MAX_CONCURRENT_ATTEMPTS + 1).mapToObj(_ -> {
            var effect = emit("reservation", 0);
            service.executions.getLast().onCompletion().accept(true);
            return effect;
        });
        group.stage(Stream.concat(Stream.of(emit("reservation", 0)), earlier).toArray(FeedItem[]::new));
        fenceAndCommit();
        group.stalled = true;

        service.executions.getFirst().onCompletion().accept(true);
        List.copyOf(service.compensations)
                .forEach(attempt -> attempt.onCompletion().accept(true));
        advance(100);
        assertThat(service.compensations).hasSize(Effects.MAX_CONCURRENT_ATTEMPTS + 1);
        resumeLog();
        assertThat(service.compensations).hasSize(Effects.MAX_CONCURRENT_ATTEMPTS + 2);
    }

    @Test
    void repairWaitsForVersionThatHasTheEffectType() {
        var effect = emit("reservation", 0);
        service.executions.getFirst().onCompletion().accept(true);
        service.hasEffectTypes = false;
        group.stage(effect);
        advance(100);
        assertThat(group.statuses.getLast().error()).isEqualTo("the service has no effect type reservation");

        fenceAndCommit();
        advance(1_000);
        assertThat(getStatuses()).isEmpty();
        assertThat(group.summary.finishedEpoch()).isZero();
    }

    private FeedItem.MemberEffect emit(String type, long delayMillis) {
        service.define("emit", step -> createReturn(step.emit(type, NO_INPUT, delayMillis)));
        var response = submit("k", "emit");
        return new FeedItem.MemberEffect(
                Long.parseLong(getBody(response)), getResponse(response).requestId(), type, NO_INPUT);
    }

    private List<EffectStatus> getStatuses() {
        List<EffectStatus> statuses = new ArrayList<>();
        group.records.forEach(record -> EffectBatch.forEachStatus(record, resolved -> statuses.add(resolved.status())));
        return statuses;
    }
}
