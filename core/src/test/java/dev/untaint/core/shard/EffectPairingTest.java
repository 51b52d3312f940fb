package dev.untaint.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.InspectionMessage;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.shard.stream.ShardOptions;
import dev.untaint.core.step.Limits;
import dev.untaint.core.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statuses of paired effects, and the release of held ones. */
class EffectPairingTest extends PairingFixture {
    @Test
    void attemptedEffectIsNeverExecutedWithItsNewPayload() {
        Emitter emitter = execute("k", "email", "a", "b");

        assertThat(repair(emitter.createRerun("x", "a"))).containsExactly("UNCHANGED a -", "CHANGED b x");
        restartAfter(HOUR_MILLIS);
        assertThat(listExecutedPayloads()).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingEffectIsExecutedWithItsNewPayloadAndItsId(boolean crashes) {
        Emitter emitter = emit("k", "email", 5_000, "a");

        assertThat(repair(emitter.createRerun("x"))).containsExactly("REPLACED a x");
        if (crashes) {
            crashAndRestart();
        }
        assertThat(service.executions).isEmpty();
        advance(5_000);

        assertThat(listExecutedPayloads()).containsExactly("x");
        assertThat(service.executions.getFirst().effectId()).isEqualTo(emitter.getEffectId());
    }

    @Test
    void spilledEffectsAreReplacedToo() {
        options = new ShardOptions(Limits.DEFAULTS, true, 1 << 20, 10_000);
        crashAndRestart();
        String padding = " ".repeat(20_000);
        List<Emitter> emitters = IntStream.range(0, 40)
                .mapToObj(index -> emit("k" + index, "email", 2_000, padding))
                .toList();
        advance(1_000);

        repair(emitters.stream().map(emitter -> emitter.createRerun("x")).toArray(FeedItem[]::new));
        advance(1_000);

        assertThat(listExecutedPayloads()).hasSize(40).containsOnly("x");
    }

    /** The queue had a, b and c, and the attack deleted a. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void payloadsArePairedBeforeRequests(long feedMemoryBytes) {
        options = options.withFeedMemoryBytes(feedMemoryBytes);
        crashAndRestart();
        Emitter first = execute("k", "email", "b");
        Emitter second = emit("k", "email", HOUR_MILLIS, "c");
        Emitter otherKey = execute("other", "email", "a");

        assertThat(repair(first.createRerun("a"), second.createRerun("b"), otherKey.createRemoval(0)))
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

        assertThat(repair(pending.createRemoval(0), attempted.createRemoval(0), survivor.createRerun("a")))
                .containsExactly("CANCELLED a -", "UNCHANGED a a", "IRREVERSIBLE b -");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void laterItemOfACallReplacesTheEarlierOne(long feedMemoryBytes) {
        options = options.withFeedMemoryBytes(feedMemoryBytes);
        crashAndRestart();
        Emitter revised = execute("k", "email", "a");
        Emitter withdrawn = execute("k", "email", "b");
        stageAndFence(revised.createRerun("x"), withdrawn.createRemoval(0));
        group.sendChunk(
                revised.createRerun("y"),
                new FeedItem.CallEmitsWithdrawal("k", withdrawn.getRequest().id(), ""));
        group.commit();

        assertThat(finishRepair()).containsExactly("CHANGED a y");
    }

    @Test
    void emitsArePairedWithTheEffectsOfAnEarlierRemoval() {
        Emitter restored = execute("k", "email", "a");
        Emitter removed = execute("k", "email", "b");
        Emitter cancelled = emit("k", "email", HOUR_MILLIS, "c");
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
        assertThat(repair(emitter.createRemoval(0))).containsExactly("UNKNOWN a -");
        assertThat(service.executions).hasSize(1);
        assertThat(service.compensations).isEmpty();
    }

    @Test
    void compensatedEffectIsNotPaired() {
        Emitter emitter = execute("k", "reservation", "a");
        commitRepair(emitter.createRemoval(0));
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

        assertThat(repair(emitter.createRemoval(0))).containsExactly("CANCELLED - new", "IRREVERSIBLE a -");
        assertThat(release(heldId)).isEmpty();
        assertThat(listExecutedPayloads()).containsExactly("a");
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
    void fenceDelaysARelease() {
        repair(execute("k", "email", "a").createRerun("a", "b"));
        long heldId = getHeldId();
        group.fence();
        sendRelease(heldId);
        group.abortAttempt();
        advance(200);

        assertThat(group.answers).isEmpty();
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

        assertThat(((InspectionMessage.PairingsPreviewed) group.answers.getLast()).pairings())
                .map(PairingFixture::formatRow)
                .containsExactly("CHANGED a x", "REPLACED b z", "HELD - y")
                .isEqualTo(repair(calls.toArray(FeedItem[]::new)));
    }

    @Test
    void entriesExpireWithTheHistory() {
        repair(
                execute("k", "email", "a").createMember(),
                emit("k", "email", HOUR_MILLIS, "b").createMember());
        repair(execute("k", "charge", "c").createRerun("x"));
        advance(1_000);
        long expiredBeforeMillis = process.getWallMillis();
        advance(1_000);
        repair(execute("k", "email", "d").createRerun("y"));
        advance(500);
        assertThat(listEntryTables()).hasSize(7);

        group.expiredBeforeMillis = expiredBeforeMillis;
        group.abortAttempt();
        advance(1_500);

        assertThat(listEntryTables()).containsExactly(Table.PAIRED_EFFECT, Table.PAIRED_EMIT);
    }

    @Test
    void digestOfAnAbortedRunExpires48HoursAfterTheRepairThatRedeliversIt() {
        Emitter aborted = execute("k", "email", "a");
        repair(aborted.createMember());
        restartAfter(72 * HOUR_MILLIS);

        assertThat(repair(aborted.createRemoval(aborted.getRequest().id()))).isEmpty();
        restartAfter(47 * HOUR_MILLIS);
        assertThat(listDigestKeys()).hasSize(1);
        restartAfter(2 * HOUR_MILLIS);
        assertThat(listDigestKeys()).isEmpty();
    }

    private List<byte[]> listDigestKeys() {
        advance(1_000);
        List<byte[]> keys = new ArrayList<>();
        store.scan(Table.KEYED_EFFECT.getPrefix(), (key, _) -> keys.add(key));
        return keys;
    }

    private List<Table> listEntryTables() {
        List<Table> tables = new ArrayList<>();
        for (Table table : List.of(
                Table.PAIRED_EFFECT,
                Table.PAIRED_EMIT,
                Table.EFFECT_RESULT,
                Table.EFFECT_STATUS,
                Table.IRREVERSIBLE_BATCH)) {
            store.scan(table.getPrefix(), (_, _) -> tables.add(table));
        }
        return tables;
    }

    private long getHeldId() {
        return streamRows(StreamRecord.EffectsPaired.class)
                .filter(pairing -> pairing.status() == EffectStatus.HELD)
                .findFirst()
                .orElseThrow()
                .getEffectId();
    }

    private long[] release(long effectId) {
        sendRelease(effectId);
        return ((InspectionMessage.EffectsReleased) group.answers.removeLast()).effectIds();
    }

    /** Sends a duplicate too. */
    private void sendRelease(long effectId) {
        var request = new InspectionMessage.ReleaseEffects(1, List.of(new InspectionMessage.HeldEffect("k", effectId)));
        group.send(request);
        group.send(request);
        advance(100);
    }
}
