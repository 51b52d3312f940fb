package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.Limits;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.shard.stream.ShardOptions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statuses of paired effects, and the release of held ones. */
class EffectPairingTest extends PairingFixture {
    private static final long DELAY_MILLIS = 5_000;

    @Test
    void attemptedEffectIsNeverExecutedWithItsNewPayload() {
        Emitter emitter = execute("k", "email", "a", "b");

        assertThat(repair(emitter.createRerun("x", "a"))).containsExactly("UNCHANGED a -", "CHANGED b x");
        restartAfter(HOUR_MILLIS);
        assertThat(listExecutedPayloads()).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingEffectIsKeptOrCancelledButNeverAltered(boolean crashes) {
        Emitter emitter = emit("k", "email", 5_000, "a", "b");

        assertThat(repair(emitter.createRerun("a", "x"))).containsExactly("UNCHANGED a -", "CANCELLED b -", "HELD - x");
        if (crashes) {
            crashAndRestart();
        }
        assertThat(service.executions).isEmpty();
        advance(5_000);

        assertThat(listExecutedPayloads()).containsExactly("a");
        assertThat(service.executions.getFirst().effectId()).isEqualTo(emitter.getEffectId());
    }

    @Test
    void emitIsPairedNeitherAcrossDelaysNorWithAnotherRequestsPendingEffect() {
        Emitter deposit = execute("k", "email", "a");
        Emitter instalment = emit("k", "email", HOUR_MILLIS, "b");
        Emitter other = emit("k", "email", HOUR_MILLIS, "a");

        assertThat(repair(deposit.createRemoval(), instalment.createRerun("a"), other.createRemoval()))
                .containsExactly("IRREVERSIBLE a -", "CANCELLED b -", "CANCELLED a -", "HELD - a");
    }

    /** The queue had a, b and c, and the attack deleted a. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void payloadsArePairedBeforeRequests(long feedMemoryBytes) {
        options = options.withFeedMemoryBytes(feedMemoryBytes);
        crashAndRestart();
        Emitter first = execute("k", "email", DELAY_MILLIS, "b");
        Emitter otherKey = execute("other", "email", DELAY_MILLIS, "a");
        Emitter second = emit("k", "email", DELAY_MILLIS, "c");

        assertThat(repair(first.createRerun("a"), second.createRerun("b"), otherKey.createRemoval()))
                .containsExactly("UNCHANGED b b", "CANCELLED c -", "HELD - a", "IRREVERSIBLE a -");
        restartAfter(2 * HOUR_MILLIS);
        assertThat(listExecutedPayloads()).containsExactly("b", "a");
        assertThat(group.summary.pendingEffects()).isZero();
    }

    @Test
    void attemptedEffectIsPairedBeforeAnEarlierPendingOne() {
        Emitter pending = emit("k", "email", HOUR_MILLIS, "a");
        Emitter attempted = execute("k", "email", "a");
        Emitter survivor = execute("k", "email", "b");

        assertThat(repair(pending.createRemoval(), attempted.createRemoval(), survivor.createRerun("a")))
                .containsExactly("CANCELLED a -", "UNCHANGED a a", "IRREVERSIBLE b -");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void laterItemOfACallReplacesTheEarlierOne(long feedMemoryBytes) {
        options = options.withFeedMemoryBytes(feedMemoryBytes);
        crashAndRestart();
        Emitter revised = execute("k", "email", "a");
        Emitter withdrawn = execute("k", "email", "b");
        stageAndFence(revised.createRerun("x"), withdrawn.createRemoval());
        group.sendChunk(
                revised.createRerun("y"),
                new FeedItem.CallEmitsWithdrawal("k", withdrawn.getRequest().id(), ""));
        group.commit();

        assertThat(finishRepair()).containsExactly("CHANGED a y");
    }

    @Test
    void emitsArePairedWithTheEffectsOfAnEarlierRemoval() {
        Emitter restored = execute("k", "email", DELAY_MILLIS, "a");
        Emitter removed = execute("k", "email", DELAY_MILLIS, "b");
        Emitter cancelled = emit("k", "email", DELAY_MILLIS, "c");
        repair(restored.createMember(), removed.createMember(), cancelled.createMember());
        assertThat(group.getRecords(StreamRecord.IrreversibleEffects.class)).hasSize(1);
        crashAndRestart();

        assertThat(repair(restored.createRerun("x"), cancelled.createRerun("b", "c")))
                .containsExactly("CHANGED a x", "UNCHANGED b b", "HELD - c");
        restartAfter(2 * HOUR_MILLIS);
        assertThat(listExecutedPayloads()).containsExactly("a", "b");
    }

    @Test
    void effectWithUnknownOutcomeIsPairedAndStaysUnknown() {
        Emitter emitter = emit("k", "reservation", 0, "a");
        service.executions.getLast().onCompletion().accept(false);
        repair(emitter.createMember());

        assertThat(repair(emitter.createRerun("a"))).containsExactly("UNCHANGED a a");
        assertThat(repair(emitter.createRemoval())).containsExactly("UNKNOWN a -");
        assertThat(service.executions).hasSize(1);
        assertThat(service.compensations).isEmpty();
    }

    @Test
    void compensatedEffectIsNotPaired() {
        Emitter emitter = execute("k", "reservation", "a");
        commitRepair(emitter.createRemoval());
        advance(50);
        service.compensations.getLast().onCompletion().accept(true);
        assertThat(finishRepair()).containsExactly("COMPENSATED a -");

        assertThat(repair(emitter.createRerun("a"))).containsExactly("HELD - a");
        assertThat(service.compensations).hasSize(1);
    }

    @Test
    void releasedEffectIsExecutedOnceAndPairedLikeAnyOther() {
        Emitter emitter = execute("k", "email", "a");
        repair(emitter.createRerun("a", "new"));
        long heldId = getHeldId();
        assertThat(heldId).isGreaterThan(emitter.getEffectId());
        restartAfter(HOUR_MILLIS);
        assertThat(listExecutedPayloads()).containsExactly("a");

        assertThat(release(heldId)).containsExactly(heldId);
        service.executions.getLast().onCompletion().accept(true);
        restartAfter(0);
        assertThat(release(heldId)).containsExactly(heldId);

        assertThat(repair(emitter.createRerun("a", "newer"))).containsExactly("UNCHANGED a -", "CHANGED new newer");
        assertThat(listExecutedPayloads()).containsExactly("a", "new");
        assertThat(service.executions.getLast().effectId()).isEqualTo(heldId);
    }

    @Test
    void heldEffectCannotBeReleasedOnceARepairHasRemovedItsEmit() {
        Emitter emitter = execute("k", "email", "a");
        repair(emitter.createRerun("a", "new"));
        long heldId = getHeldId();

        assertThat(repair(emitter.createRemoval())).containsExactly("CANCELLED - new", "IRREVERSIBLE a -");
        assertThat(release(heldId)).isEmpty();
        assertThat(listExecutedPayloads()).containsExactly("a");
    }

    @Test
    void heldEmitThatItsCallRepeatsKeepsItsId() {
        Emitter emitter = execute("k", "email", "a");
        repair(emitter.createRerun("a", "discarded"));
        long heldId = getHeldId();
        stageAndFence(emitter.createRerun("a", "new", "discarded"));

        group.commit(true);
        settle();

        assertThat(finishRepair()).containsExactly("UNCHANGED a -", "HELD - new");
        assertThat(listExecutedPayloads()).containsExactly("a", "new");
        assertThat(release(heldId)).containsExactly(heldId);
    }

    @Test
    void heldEmitThatItsCallRepeatsTakesItsNewOrder() {
        Emitter emitter = execute("k", "email", "a");
        repair(emitter.createRerun("x", "held"));
        repair(emitter.createRerun("y", "held"));

        assertThat(repair(execute("k", "email", "b").createMember())).containsExactly("IRREVERSIBLE b -");
    }

    @Test
    void removalPairsAHeldEmitWithAMembersEffect() {
        repair(execute("k", "email", "a").createRerun("a", "b"));
        long heldId = getHeldId();
        crashAndRestart();

        assertThat(repair(execute("k", "email", "b").createMember())).containsExactly("UNCHANGED b b");
        assertThat(release(heldId)).isEmpty();
    }

    @Test
    void emitThatAnEarlierReleaseHasDeferredIsListedAndCanBeReleased() {
        Emitter emitter = execute("k", "email", "a");
        repair();
        var emit = new Op.Emit(emitter.getEffectId() + 1, "email", "deferred".getBytes(StandardCharsets.UTF_8), 0);
        process.crash();
        group.records.add(new StreamRecord.EmitsDeferred(
                "k",
                "emit",
                emitter.getRequest(),
                KeyedRun.create(emitter.getRequest().id()),
                epoch,
                List.of(new StreamRecord.DeferredEmit(emit, 0))));
        crashAndRestart();
        advance(200);
        assertThat(group.getRecords(StreamRecord.Withheld.class))
                .map(StreamRecord.Withheld::effectId)
                .containsExactly(emit.effectId());
        assertThat(listExecutedPayloads()).containsExactly("a");

        assertThat(release(emit.effectId())).containsExactly(emit.effectId());

        assertThat(listExecutedPayloads()).containsExactly("a", "deferred");
    }

    @Test
    void fenceDelaysARelease() {
        repair(execute("k", "email", "a").createRerun("a", "b"));
        long heldId = getHeldId();
        group.fence();
        sendRelease(heldId);
        group.abortAttempt();
        advance(200);

        assertThat(group.responses).isEmpty();
        assertThat(listExecutedPayloads()).containsExactly("a");
        assertThat(release(heldId)).containsExactly(heldId);
    }

    @Test
    void previewEqualsTheResultAndChangesNothing() {
        List<FeedItem.CallEmits> calls = List.of(
                execute("k", "email", "a").createRerun("x", "y"),
                emit("k", "email", HOUR_MILLIS, "b").createRerun("z"));
        group.send(new InspectionMessage.PreviewPairings(1, calls));
        advance(50);
        assertThat(group.getRecords(StreamRecord.EffectsPaired.class)).isEmpty();

        assertThat(((InspectionMessage.PairingsPreviewed) group.responses.getLast()).pairings())
                .map(PairingFixture::formatRow)
                .containsExactly("CHANGED a x", "CANCELLED b -", "HELD - y", "HELD - z")
                .isEqualTo(repair(calls.toArray(FeedItem[]::new)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void applyReleasesOnlyWhatItsRepairHolds(boolean crashes) {
        repair(execute("earlier", "email", "a").createRerun("a", "old"));
        stageAndFence(execute("k", "email", "b").createRerun("b", "new"));

        group.commit(true);

        assertThat(finishRepair()).containsExactly("UNCHANGED b -", "HELD - new");
        assertThat(service.executions.getLast().effectId()).isEqualTo(getHeldId());
        service.executions.getLast().onCompletion().accept(true);
        if (crashes) {
            restartAfter(HOUR_MILLIS);
        }
        assertThat(listExecutedPayloads()).containsExactly("a", "b", "new");
    }

    @Test
    void expiryKeepsOnlyHeldAndChangedEntries() {
        repair(execute("k", "email", "batched").createMember());
        repair(
                execute("k", "email", "a").createRerun("x", "held"),
                execute("k", "email", "paired").createRemoval());
        long heldId = getHeldId();

        group.expireClosures(epoch);
        advance(2_000);

        assertThat(repair(execute("k", "email", "b").createRerun("b", "batched", "paired", "a")))
                .containsExactly("UNCHANGED a a", "UNCHANGED b -", "HELD - x", "HELD - batched", "HELD - paired");
        assertThat(release(heldId)).containsExactly(heldId);
    }

    /** The expiry needs a tick for each page, and pauses during a repair. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250})
    void repairDuringTheExpiryIgnoresTheExpiredPairs(int delayMillis) {
        Emitter honest = execute("k", "email", "a");
        Emitter forged = execute("k", "email", "forged");
        repair(honest.createMember());
        repair(honest.createRerun("a"));
        group.expireClosures(epoch);
        advance(delayMillis);

        assertThat(repair(forged.createRerun("a"))).containsExactly("CHANGED forged a");
    }

    @Test
    void effectWithUnknownOutcomeCanBeReleasedAfterItsRepairHasExpired() {
        Emitter emitter = emit("k", "email", 0, "a");
        service.executions.getLast().onCompletion().accept(false);
        repair(emitter.createMember());
        repair(emitter.createRerun("a"));
        group.expireClosures(epoch);
        advance(2_000);

        assertThat(release(emitter.getEffectId())).containsExactly(emitter.getEffectId());

        assertThat(service.executions)
                .map(execution -> execution.effectId())
                .containsExactly(emitter.getEffectId(), emitter.getEffectId());
    }

    @Test
    void effectThatIsReleasedUnderItsIdIsNotAlsoLoadedFromItsSpilledEntry() {
        options = new ShardOptions(Limits.DEFAULTS, true, 1 << 20, 10_000);
        crashAndRestart();
        String payload = "a".repeat(1 << 20);
        Emitter emitter = emit("k", "email", 0, payload);
        int failureCount = 8;
        while (service.executions.size() < failureCount) {
            int attemptCount = service.executions.size();
            service.executions.getLast().onCompletion().accept(false);
            while (service.executions.size() == attemptCount) {
                advance(100);
            }
        }
        // The entry is spilled during the backoff, which is now 10 s.
        service.executions.getLast().onCompletion().accept(false);
        advance(100);
        repair(emitter.createMember());
        repair(emitter.createRerun(payload));

        assertThat(release(emitter.getEffectId())).containsExactly(emitter.getEffectId());
        advance(15_000);

        assertThat(service.executions).hasSize(failureCount + 1);
    }

    @Test
    void pairingOfTheLargestPayloadsFitsAnAppend() {
        int maxBytes = options.limits().maxInputBytes();
        Emitter emitter = execute("k", "email", "a".repeat(maxBytes));
        stageAndFence(emitter.createRerun("b".repeat(maxBytes), "c".repeat(maxBytes)));

        group.commit(true);

        advance(200);
        assertThat(streamRows().map(EffectPairing::status)).containsExactly(EffectStatus.CHANGED, EffectStatus.HELD);
        assertThat(group.getRecords(StreamRecord.EffectsPaired.class))
                .as("each large pairing has a record of its own")
                .hasSize(2);
        assertThat(group.summary.finishedEpoch()).isEqualTo(epoch);
    }

    private long getHeldId() {
        return streamRows()
                .filter(pairing -> pairing.status() == EffectStatus.HELD)
                .findFirst()
                .orElseThrow()
                .getEffectId();
    }

    private long[] release(long effectId) {
        sendRelease(effectId);
        return ((InspectionMessage.EffectsReleased) group.responses.removeLast()).effectIds();
    }

    /** Sends a duplicate too. */
    private void sendRelease(long effectId) {
        var request = new InspectionMessage.ReleaseEffects(
                1, epoch, List.of(new InspectionMessage.HeldEffect("k", effectId)));
        group.send(request);
        group.send(request);
        advance(100);
    }
}
