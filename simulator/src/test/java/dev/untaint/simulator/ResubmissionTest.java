package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The forger writes {@code A}. The requests that read it there, and write {@code B}, are resubmitted. */
class ResubmissionTest extends ForgedKeyTestBase {
    private static final Instruction EMIT = new Instruction.Emit(EffectType.PAYOUT, 0);

    @Test
    void keepsALiveDeleteThatArrivesWhileTheRequestRuns() {
        scenario.runCommand(USER, A, GET, new Instruction.Sleep(1_000), call(Program.createCommand(B, set(5))));
        startRepairAndResubmission();
        scenario.runCommand(USER, B, new Instruction.Put(Scenario.FIELD, Value.ABSENT));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(listWithheld()).containsExactly(WithheldKind.CONFLICTING_WRITE);
        assertThat(getResult(0).failed()).isEqualTo(1);
    }

    @Test
    void failsAReadModifyWriteWhenALiveWriteArrivesBetweenItsSteps() {
        scenario.runCommand(USER, A, GET, call(Program.createCommand(B, GET, new Instruction.Sleep(1_000), set(5))));
        startRepairAndResubmission();
        scenario.runFor(500);
        scenario.runCommand(USER, B, add(7));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(7));
        assertThat(listWithheld()).containsExactly(WithheldKind.CONFLICTING_WRITE);
        assertThat(getResult(0).failed()).isEqualTo(1);
    }

    @Test
    @ExpectedFailure(message = "the sum of both balances")
    void appliesATransferWholeOrNotAtAllWhenALiveSetArrivesBetweenItsSteps() {
        scenario.runCommand(
                USER, A, GET, add(-50), new Instruction.Sleep(1_000), call(Program.createCommand(B, add(50))));
        startRepairAndResubmission();
        scenario.runFor(500);

        scenario.runCommand(USER, B, set(0));

        scenario.assertPromisesHold();
        assertThat(Stream.of(A, B)
                        .mapToLong(key -> scenario.readField(key) instanceof Value.Int(long balance) ? balance : 0)
                        .sum())
                .as("the sum of both balances")
                .isZero();
    }

    @Test
    void repeatsTheOutcomeOfARaceBetweenARequestAndItsChild() {
        resubmitRaceWithSlowCallee(1_000, set(1));

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
        assertThat(listWithheld()).isEmpty();
    }

    @Test
    void listsAWriteThatIsTooLateToRepeatItsOrder() {
        resubmitRaceWithSlowCallee(4_000, set(1));

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        // One is for the child's wait, and one for its parent's late write.
        assertThat(listWithheld()).containsExactly(WithheldKind.REORDERED_WRITE, WithheldKind.REORDERED_WRITE);
        assertThat(getResult(0).completed()).isOne();
    }

    /** The parent's late write is discarded with its step. */
    @Test
    void listsNoReorderedWriteForAStepThatFails() {
        scenario.runCommand(
                USER,
                B,
                new Instruction.Send(Program.createCommand(B, set(1)), 500),
                call(Program.createCommand(A, GET)),
                set(2),
                new Instruction.Add("count", 1));
        scenario.runCommand("owner", B, new Instruction.Add("count", Long.MAX_VALUE - 1));
        scenario.runFor(1_000);
        Scenario.Hold slowCallee = startResubmissionWithSlowCallee();
        scenario.runCommand("owner", B, new Instruction.Add("count", 1));

        scenario.runFor(4_000);
        slowCallee.release();

        scenario.assertPromisesHold();
        assertThat(getResult(0).failed()).isOne();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
        long childId = scenario.listDurableRecords(B, StreamRecord.Step.class).stream()
                .filter(step -> step.ops().stream().anyMatch(Op.Put.class::isInstance))
                .toList()
                .getLast()
                .request()
                .id();
        assertThat(scenario.listDurableRecords(B, StreamRecord.Withheld.class))
                .as("only the child's wait is listed")
                .extracting(StreamRecord.Withheld::kind, StreamRecord.Withheld::requestId)
                .containsExactly(tuple(WithheldKind.REORDERED_WRITE, childId));
    }

    @Test
    void repeatsTheOutcomeOfARaceBetweenAWriteAndAReadOfItsChild() {
        resubmitRaceWithSlowCallee(
                1_000, new Instruction.AtLeast(Scenario.FIELD, 2, true), call(Program.createCommand(A, add(1))));

        assertThat(scenario.readField(A))
                .as("the write that depends on the child's read")
                .isEqualTo(new Value.Int(1));
    }

    @Test
    void doesNotWaitForAWriteThatAnEarlierCallOfTheSameRequestOmits() {
        Program reader = Program.createCommand(
                B, new Instruction.AtLeast(Scenario.FIELD, 2, true), call(Program.createCommand(A, add(1))));
        scenario.runCommand(
                USER,
                A,
                new Instruction.Send(reader, 1_000),
                call(Program.createCommand(
                        A, new Instruction.AtLeast(Scenario.FIELD, 1, true), call(Program.createCommand(B, set(1))))),
                call(Program.createCommand(B, set(2))));
        scenario.runFor(2_000);

        startRepairAndResubmission();

        scenario.assertPromisesHold();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
    }

    /** The omitted write is in a call that returned before the second write's call, or its child, was started. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotWaitForAnOmittedWriteThatProgramOrderPutsFirst(boolean writesInChild) {
        Program reader = Program.createCommand(
                B, new Instruction.AtLeast(Scenario.FIELD, 2, true), call(Program.createCommand(A, add(1))));
        Program query = Program.createQuery(B, new Instruction.Get("price"));
        Program writer = Program.createCommand(B, set(2));
        scenario.runCommand(
                USER,
                A,
                new Instruction.Call(List.of(query, query), false),
                new Instruction.Send(reader, 1_000),
                call(SET_IF_FORGED),
                writesInChild ? new Instruction.Send(writer, 0) : call(writer));
        scenario.runFor(2_000);

        startRepairAndResubmission();

        scenario.assertPromisesHold();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        assertThat(listWithheld()).isEmpty();
    }

    @Test
    void doesNotDelayAGrandchildForAWriteThatPrecededTheSendOfItsParent() {
        Program grandchild = Program.createCommand(B, set(2));
        scenario.runCommand(
                USER,
                A,
                call(SET_IF_FORGED),
                new Instruction.Send(Program.createCommand(A, new Instruction.Send(grandchild, 0)), 0));
        scenario.runFor(1_000);

        startRepairAndResubmission();

        scenario.runFor(1_000);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        scenario.assertPromisesHold();
        assertThat(listWithheld()).isEmpty();
    }

    /** Only the forged value delays the child. A timer for a fixed time that has passed loses its delay too. */
    @Test
    void waitsForARacingWriteThatWasLongBeforeInTheFirstRun() {
        Program sleepIfForged = Program.createCommand(
                A, new Instruction.AtLeast(Scenario.FIELD, 1, true), new Instruction.Sleep(11_000));
        Program child = Program.createCommand(B, call(sleepIfForged), set(2));
        scenario.runCommand(
                USER,
                A,
                GET,
                new Instruction.Send(child, 0),
                new Instruction.Sleep(500),
                call(Program.createCommand(B, set(1))));
        scenario.runFor(12_000);

        startRepairAndResubmission();

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(listWithheld()).isEmpty();
    }

    /** Each wait has delayed a step, which may have changed the outcome of another race. */
    @Test
    void listsTheOnlyWaitForRacingWritesThatTheNewRunsOmit() {
        int requestCount = 10;
        for (int count = 0; count < requestCount; count++) {
            scenario.runCommand(
                    USER,
                    A,
                    GET,
                    new Instruction.Send(SET_IF_FORGED, 0),
                    new Instruction.Send(Program.createCommand(B, set(2)), 100));
            scenario.runFor(300);
        }
        scenario.startRepair();
        scenario.waitForDone();
        scenario.getSimulation().getResponder().resubmitWhenDone(1, 100);

        scenario.runFor(7_000);

        assertThat(getResult(0).completed()).isEqualTo(requestCount);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(scenario.listDurableRecords(B, StreamRecord.Withheld.class))
                .extracting(StreamRecord.Withheld::kind, StreamRecord.Withheld::name)
                .containsExactly(tuple(WithheldKind.REORDERED_WRITE, Scenario.FIELD));
        scenario.assertPromisesHold();
    }

    @Test
    void repeatsTheOutcomeOfARaceBetweenParallelCalls() {
        Program first = Program.createCommand(A, GET, call(Program.createCommand(B, set(1))));
        Program second = Program.createCommand(B, new Instruction.Sleep(500), set(2));
        scenario.runCommand(USER, B, new Instruction.Call(List.of(first, second), false));

        resubmitWithSlowCallee(1_000);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(listWithheld()).isEmpty();
    }

    @Test
    void waitsOnlyOnceForWritesThatTheNewRunsOmit() {
        int requestCount = 10;
        Instruction setIfForged = call(Program.createCommand(
                A, new Instruction.AtLeast(Scenario.FIELD, 1, true), call(Program.createCommand(B, set(1)))));
        for (int count = 0; count < requestCount; count++) {
            scenario.runCommand(USER, B, setIfForged, new Instruction.Send(Program.createCommand(B, set(2)), 0));
            scenario.runFor(100);
        }
        scenario.startRepair();
        scenario.waitForDone();
        scenario.getSimulation().getResponder().resubmitWhenDone(1, 100);

        scenario.runFor(5_000);

        assertThat(getResult(0).completed()).isEqualTo(requestCount);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(listWithheld()).isEmpty();
        scenario.assertPromisesHold();
    }

    /** In the first run, the request sets 2, before its child runs. */
    private void resubmitRaceWithSlowCallee(long calleeDelayMillis, Instruction... childInstructions) {
        Instruction readForgedValue = call(Program.createCommand(A, GET));
        scenario.runCommand(
                USER,
                B,
                new Instruction.Send(Program.createCommand(B, childInstructions), 500),
                readForgedValue,
                set(2));
        resubmitWithSlowCallee(calleeDelayMillis);
    }

    @Test
    void executesOnlyTheEffectThatWasCancelled() {
        scenario.runCommand(
                USER,
                A,
                GET,
                call(Program.createCommand(B, EMIT, new Instruction.Emit(EffectType.RESERVATION, 5_000))));
        scenario.runFor(1_000);
        startRepairAndResubmission();

        scenario.assertPromisesHold();
        assertThat(listWithheld()).containsExactly(WithheldKind.UNCHANGED_EFFECT);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(2);
    }

    @Test
    void undoesTheNewRequestWithTheSenderOfTheOriginal() {
        scenario.runCommand(
                "buyer",
                B,
                new Instruction.Send(Program.createCommand(A, GET, call(Program.createCommand(B, add(3)))), 0));
        scenario.runFor(1_000);
        startRepairAndResubmission();
        scenario.waitUntil(
                "the resubmission is done",
                () -> !scenario.getSimulation().getResponder().hasWork());
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(3));
        long sentMillis = scenario.listDurableRecords(B, StreamRecord.Step.class)
                .getFirst()
                .timeMillis();

        scenario.getSimulation()
                .getAdministrator()
                .createRepair(_ -> new Selector("buyer", 0, sentMillis + 500, null, null), true, _ -> {});
        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @Test
    void remembersAWithheldEffectThroughASecondRepair() {
        scenario.runCommand("other forger", B, set(98));
        scenario.runCommand(USER, A, GET, call(Program.createCommand(B, GET, EMIT)));
        scenario.runFor(1_000);
        startRepairAndResubmission();
        scenario.runFor(2_000);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        now -> new Selector("other forger", 0, now, null, null),
                        true,
                        id -> scenario.getSimulation().getResponder().resubmitWhenDone(id, 100));

        scenario.assertPromisesHold();
        assertThat(getResult(1).completed()).isEqualTo(1);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
    }

    @Test
    void waitsForACalleeThatIsDown() {
        for (int count = 0; count < 3; count++) {
            scenario.runCommand(USER, A, GET, new Instruction.Sleep(500), call(Program.createCommand(B, add(1))));
        }
        startRepairAndResubmission();
        scenario.getShard(B).getProcess().crash();
        scenario.runFor(30_000);
        scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);

        scenario.assertPromisesHold();
        assertThat(getResult(0).completed()).isEqualTo(3);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(3));
    }

    @Test
    void resumesARequestThatACrashInterrupts() {
        Instruction addToB = call(Program.createCommand(B, add(1), EMIT));
        scenario.runCommand(USER, A, GET, addToB, new Instruction.Sleep(1_000), addToB);
        startRepairAndResubmission();
        scenario.runFor(500);
        scenario.getShard(A).getProcess().crash();
        scenario.getShard(A).restart(SimulatedStore.Recovery.UNFLUSHED_LOST);
        scenario.waitUntil(
                "the resubmission is done",
                () -> !scenario.getSimulation().getResponder().hasWork());
        assertThat(getResult(0).completed()).isOne();

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(2);
    }

    @Test
    void retriesAPartlyRunRequestOnceItsStepsAreUndone() {
        Instruction addToB = call(Program.createCommand(B, add(1), EMIT));
        scenario.runCommand(USER, A, GET, addToB, new Instruction.Sleep(1_000), addToB);
        startRepairAndResubmission();
        scenario.runFor(500);
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
        long conflictingId = scenario.runCommand(USER, B, set(7)).getResponse().requestId();
        scenario.waitUntil(
                "the resubmission is done",
                () -> !scenario.getSimulation().getResponder().hasWork());
        retryLastRequest(Outcome.HANDLER_FAILED, conflictingId);

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(2));
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(2);
    }

    @Test
    void countsARequestAsFailedIfItsChildFails() {
        scenario.runCommand(
                USER, A, GET, new Instruction.Sleep(1_000), new Instruction.Send(Program.createCommand(B, add(1)), 0));
        scenario.runFor(500);
        startRepairAndResubmission();
        scenario.runCommand(USER, B, set(7));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(7));
        assertThat(getResult(0).failed()).isEqualTo(1);
    }

    @Test
    void skipsTheReaderOfAWriteWhoseConflictTheCallerIgnored() {
        Program write = Program.createCommand(B, new Instruction.Add("paid", 1), set(5));
        scenario.runCommand(USER, A, GET, new Instruction.Sleep(1_000), new Instruction.Call(List.of(write), true));
        scenario.runCommand(USER, B, new Instruction.Get("paid"), new Instruction.Add("shipped", 1));
        startRepairAndResubmission();
        scenario.runCommand(USER, B, set(7));

        scenario.assertPromisesHold();
        assertThat(scenario.listDurableRecords(B, StreamRecord.Resubmitted.class)
                        .getLast()
                        .result())
                .isInstanceOfSatisfying(
                        ResubmissionResult.Skipped.class,
                        skipped -> assertThat(skipped.reason())
                                .isEqualTo(ResubmissionResult.SkipReason.DEPENDENCY_SKIPPED));
    }

    @Test
    void retriesAFailedRequestWhoseOwnLastStepSucceeded() {
        scenario.runCommand(USER, A, GET, add(1), new Instruction.Send(Program.createCommand(B, add(1)), 0));
        scenario.runFor(500);
        scenario.startRepair();
        scenario.waitForDone();
        scenario.runCommand(USER, B, add(Long.MAX_VALUE));
        scenario.getSimulation().getResponder().resubmitWhenDone(1, 100);
        scenario.waitUntil(
                "the resubmission is done",
                () -> !scenario.getSimulation().getResponder().hasWork());
        assertThat(getResult(0).failed()).isEqualTo(1);
        scenario.runCommand(USER, B, add(-Long.MAX_VALUE));

        retryLastRequest(Outcome.OK);
        scenario.assertPromisesHold();
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
    }

    @Test
    void listsMembersWhoseFirstStepHasExpired() {
        Scenario expiring = new Scenario(5_000);
        expiring.runFor(2_000);
        expiring.runCommand(FORGER, A, set(99));
        expiring.runCommand(USER, B, call(Program.createCommand(A, GET, new Instruction.Add("sales", 1))));
        Administrator administrator = expiring.getSimulation().getAdministrator();
        administrator.createRepair(now -> new Selector(FORGER, now - 1_000, now, null, null), false, _ -> {});
        administrator.submitAfter(7_000_000, new MetadataCommand.Apply(1, Long.MAX_VALUE));
        expiring.waitForDone();
        expiring.runFor(2_500);
        expiring.getSimulation().getResponder().resubmitWhenDone(1, 100);

        expiring.assertPromisesHold();
        assertThat(expiring.listDurableRecords(B, StreamRecord.Resubmitted.class))
                .singleElement()
                .extracting(StreamRecord.Resubmitted::result)
                .isInstanceOfSatisfying(
                        ResubmissionResult.Skipped.class,
                        skipped ->
                                assertThat(skipped.reason()).isEqualTo(ResubmissionResult.SkipReason.HISTORY_EXPIRED));
    }

    @Test
    void keepsToTheRateOverSeveralPages() {
        for (int count = 0; count < 600; count++) {
            scenario.runCommand(USER, new ServiceKey("s0", "k" + count), call(Program.createQuery(A, GET)), add(1));
        }
        startRepairAndResubmission();
        scenario.runFor(2_000);
        assertThat(countStartedRequests()).isBetween(20L, 220L);

        scenario.assertPromisesHold();
        assertThat(getResult(0).completed()).isEqualTo(600);
    }

    /** Undoes the steps of the last resubmitted request, and resubmits that repair. */
    private void retryLastRequest(Outcome expectedOutcome, long... conflictingIds) {
        ResubmissionResult.Ran failed = scenario.listDurableRecords(A, StreamRecord.Resubmitted.class).stream()
                .map(StreamRecord.Resubmitted::result)
                .filter(ResubmissionResult.Ran.class::isInstance)
                .map(ResubmissionResult.Ran.class::cast)
                .toList()
                .getLast();
        assertThat(failed.outcome()).isEqualTo(expectedOutcome);

        Administrator administrator = scenario.getSimulation().getAdministrator();
        administrator.createRepair(
                now -> new Selector(
                        null,
                        0,
                        now,
                        LongStream.concat(LongStream.of(failed.requestId()), LongStream.of(conflictingIds))
                                .toArray(),
                        null),
                true,
                _ -> {});
        scenario.waitUntil(
                "its steps are undone",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == 2);
        administrator.submitAfter(0, new MetadataCommand.Resubmit(2, 100, true, true));
    }
}
