package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.store.KeyFilter;
import dev.untaint.protocol.message.InspectionMessage;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reconciler of "payout" adds the payload after the repair to field "n", and subtracts the one before. */
class ReconcilerTest extends PairingFixture {
    @Test
    void eachRepairBooksItsOwnDifference() {
        Emitter emitter = execute("k", "payout", "99");

        repair(emitter.createRerun("80"));
        assertValue("k", -19);
        repair(emitter.createRerun("80"));
        repair(emitter.createRemoval());
        assertValue("k", -99);
        assertThat(repair(emitter.createRerun("99"))).containsExactly("UNCHANGED 99 99");
        assertValue("k", 0);

        assertThat(listReconcilerSteps()).hasSize(3);
        assertThat(listExecutedPayloads()).containsExactly("99");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void reconcilerOfARemovalFollowsTheCompensationAndPrecedesAllCalls(long feedMemoryBytes) {
        options = options.withFeedMemoryBytes(feedMemoryBytes);
        crashAndRestart();
        submit("k", "increment");
        stageAndFence(execute("k", "payout", "99").createMember(), createCompensation("k", 100));
        PendingResponse held = submit("k", "increment");
        group.commit();
        PendingResponse query = submitAtOnce("k", "query");

        assertThat(finishRepair()).containsExactly("IRREVERSIBLE 99 -");
        assertThat(getSteps().getLast().request().id())
                .isEqualTo(getResponse(held).requestId());
        assertThat(getBody(query)).isEqualTo(new Value.Int(2).toString());
    }

    /** The second repair keeps the paired payload, so it books nothing. */
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 0"})
    void unexecutedEffectReversesOnlyABookingThatWasMade(boolean hadReconciler, int expectedStepCount) {
        service.hasReconciler = hadReconciler;
        Emitter emitter = emit("k", "payout", 0, "99");
        service.executions.getLast().onCompletion().accept(false);
        repair(emitter.createRerun("80"));
        service.hasReconciler = true;
        repair(emitter.createRerun("80"));

        group.send(new InspectionMessage.RecordOutcomes(
                1, epoch, epoch, false, List.of(new InspectionMessage.HeldEffect("k", emitter.getEffectId()))));
        advance(200);

        assertThat(group.getRecords(StreamRecord.EffectOutcomeRecorded.class)).hasSize(1);
        assertThat(listReconcilerSteps()).hasSize(expectedStepCount);
    }

    @Test
    void pendingEffectIsNotReconciled() {
        assertThat(repair(
                        emit("k", "payout", HOUR_MILLIS, "5").createMember(),
                        emit("k", "payout", HOUR_MILLIS, "7").createRerun("8")))
                .containsExactly("CANCELLED 5 -", "CANCELLED 7 -", "HELD - 8");
        assertThat(listReconcilerSteps()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, IRREVERSIBLE", "false, UNKNOWN"})
    void runningAttemptIsAwaitedAndReconciled(boolean succeeds, String status) {
        commitRepair(emit("k", "payout", 0, "5").createMember());
        PendingResponse query = submit("k", "query");
        advance(100);
        service.executions.getLast().onCompletion().accept(succeeds);

        assertThat(finishRepair()).containsExactly(status + " 5 -");
        assertThat(getBody(query)).isEqualTo(new Value.Int(-5).toString());
        assertThat(group.summary.pendingEffects()).isZero();
    }

    /** Each process gets {@code appendCount} appends with records into the log, and loses the others. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void crashesNeitherRepeatNorSkipAReconciler(int appendCount) {
        int effectCount = 600;
        Emitter emitter = execute("k", "payout", formatRange(1_000, effectCount));
        FeedItem[] items = {
            emitter.createRerun(formatRange(2_000, effectCount + 1)),
            execute("j", "email", "a").createRerun("a")
        };
        stageAndFence(items);
        group.remainingAppendCount = appendCount;
        group.commit();
        int crashCount = 0;
        for (advance(200); group.summary.finishedEpoch() < epoch; advance(200)) {
            assertThat(++crashCount).isLessThan(50);
            crashAndRestart();
            group.remainingAppendCount = appendCount;
            group.sendChunk(items);
            group.completeFeed();
        }
        crashAndRestart();

        assertThat(crashCount).isPositive();
        assertThat(finishRepair())
                .hasSize(effectCount + 2)
                .doesNotHaveDuplicates()
                .contains("CHANGED 1599 2599", "HELD - 2600");
        assertValue("k", 1_000L * effectCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void versionWithoutTheEffectTypeNeitherSkipsTheReconcilerNorServesItsKey(boolean succeeds) {
        FeedItem member = emit("k", "payout", 0, "5").createMember();
        service.executions.getLast().onCompletion().accept(succeeds);
        service.hasEffectTypes = false;
        commitRepair(member);
        PendingResponse query = submit("k", "query");
        advance(500);
        assertThat(query.getResult()).isNull();
        assertThat(group.summary.finishedEpoch()).isZero();

        service.hasEffectTypes = true;
        crashAndRestart();
        group.sendChunk(member);
        group.completeFeed();

        assertThat(finishRepair()).hasSize(1);
        assertValue("k", -5);
    }

    @Test
    void failedReconcilerIsReportedAndRecordsNoStep() {
        repair(
                execute("k", "payout", "fail").createMember(),
                execute("k", "payout", "5").createMember());

        assertThat(streamRows().map(ReconcilerTest::getError))
                .containsExactly("the reconciler failed: invalid payload", "");
        assertThat(listReconcilerSteps()).hasSize(1);
        assertValue("k", -5);
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "6, 0"})
    void reconcilerOutlastsAShortageOfMemory(int errorCount, int expectedStepCount) {
        service.outOfMemoryCount = errorCount;
        commitRepair(execute("k", "payout", "memory").createMember());
        advance(15_000);

        assertThat(finishRepair()).containsExactly("IRREVERSIBLE memory -");
        assertThat(listReconcilerSteps()).hasSize(expectedStepCount);
    }

    @Test
    void reconcilerThatNeverEndsFailsAndFreesItsKey() {
        submit("k", "increment");
        commitRepair(execute("k", "payout", "hang").createMember());
        advance(4 * options.timeoutMillis());

        assertThat(finishRepair()).containsExactly("IRREVERSIBLE hang -");
        assertThat(streamRows().map(ReconcilerTest::getError))
                .singleElement()
                .asString()
                .contains("timed out");
        assertValue("k", 1);
    }

    @Test
    void nothingMarksAReconcilerAndNoClientHasItsPrincipal() {
        repair(execute("k", "payout", "5").createMember());
        RequestInfo request = listReconcilerSteps().getFirst().request();
        PendingResponse response = new PendingResponse();
        shard.submit(
                new IngressRequest("k", "increment", request.principal(), TraceId.NONE, NO_INPUT), response::complete);

        assertThat(new Selector(request.principal(), 0, Long.MAX_VALUE, new long[] {request.id()}, null)
                        .matches(request))
                .isFalse();
        assertThat(getOutcome(response)).isEqualTo(Outcome.INVALID_REQUEST);
    }

    @Test
    void shardThatASplitCreatesKnowsTheEarlierPairings() {
        Emitter changed = execute("k", "payout", "99");
        Emitter removed = execute("j", "email", "a");
        Emitter cancelled = emit("j", "email", HOUR_MILLIS, "b");
        repair(changed.createRerun("80"), removed.createMember(), cancelled.createMember());
        KeyFilter filter = new KeyFilter(_ -> true);
        group.records.replaceAll(record -> Objects.requireNonNull(filter.convertForNewShard(record)));
        assertThat(formatRows()).isEmpty();
        process.crash();
        store.wipe();
        crashAndRestart();

        assertThat(repair(changed.createRerun("99"), removed.createRerun("a"), cancelled.createRerun("b")))
                .containsExactlyInAnyOrder("UNCHANGED 99 99", "UNCHANGED a a", "HELD - b");
        assertValue("k", 0);
    }

    @Test
    void newRunThatRepeatsAnEffectIsReconciled() {
        definePayouts(new StepResult.Sleep(300), "99");
        submitKeyed("k", "pay");
        advance(50);
        service.executions.getLast().onCompletion().accept(true);
        Emitter aborted = new Emitter(getSteps().getLast());
        group.undoneIds.add(aborted.getRequest().id());
        repair(aborted.createMember());
        advance(200);
        assertValue("k", -99);

        definePayouts(DONE, "99");
        PendingResponse response = submitKeyed("k", "pay");
        advance(500);

        assertThat(getOutcome(response)).isEqualTo(Outcome.OK);
        assertValue("k", 0);
        assertThat(listExecutedPayloads()).containsExactly("99");

        StreamRecord.Step repeating = getSteps().stream()
                .filter(step -> step.details().pairedEmits().stream().anyMatch(StepDetails.PairedEmit::isRepetition))
                .findFirst()
                .orElseThrow();
        assertThat(repair(new Emitter(repeating).createMember())).containsExactly("IRREVERSIBLE 99 -");
        assertValue("k", -99);
    }

    @Test
    void newRunWithAnotherPayloadIsReconciledAndRepeatsNothing() {
        definePayouts(new StepResult.Sleep(300), "99");
        submitKeyed("k", "pay");
        advance(50);
        service.executions.getLast().onCompletion().accept(true);
        Emitter aborted = new Emitter(getSteps().getLast());
        group.undoneIds.add(aborted.getRequest().id());
        repair(aborted.createMember());
        advance(200);

        definePayouts(DONE, "80", "99");
        submitKeyed("k", "pay");
        advance(2_000);

        assertValue("k", -19);
        assertThat(listExecutedPayloads()).containsExactly("99");
        assertThat(group.getRecords(StreamRecord.EmitHeld.class))
                .map(held -> new String(held.pairing().getEmitPayload(), UTF_8))
                .containsExactly("99");
    }

    @Test
    void newRunThatTimesOutBehindTheRepairHasAnUnknownOutcome() {
        definePayouts(new StepResult.Sleep(300), "99");
        FeedItem reservation = execute("j", "reservation", "a").createMember();
        submitKeyed("k", "pay");
        advance(50);
        service.executions.getLast().onCompletion().accept(true);
        Emitter aborted = new Emitter(getSteps().getLast());
        group.undoneIds.add(aborted.getRequest().id());
        commitRepair(aborted.createMember(), reservation);
        advance(500);

        PendingResponse response = submitKeyed("k", "pay");
        advance(2 * options.timeoutMillis());

        assertThat(getOutcome(response)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    private void definePayouts(StepResult result, String... payloads) {
        service.define(
                "pay",
                step -> {
                    List.of(payloads).forEach(payload -> step.emit("payout", payload.getBytes(UTF_8), 0));
                    return result;
                },
                _ -> DONE);
    }

    private List<StreamRecord.Step> listReconcilerSteps() {
        return getSteps().stream().filter(step -> step.request().isReconciler()).toList();
    }

    private static String getError(EffectPairing pairing) {
        return Objects.requireNonNull(pairing.reconciliation()).error();
    }

    private static String[] formatRange(int first, int count) {
        return IntStream.range(first, first + count).mapToObj(Integer::toString).toArray(String[]::new);
    }
}
