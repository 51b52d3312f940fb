package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.coordinator.Repair;
import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A resubmission makes no value wrong, repeats no effect, and loses no request silently.
 * Each request is tainted by {@link #READ_RATE}.
 */
class ResubmissionTest {
    private static final ServiceKey CONFIG = new ServiceKey("s0", "config");
    private static final Instruction READ_RATE = call(Program.createQuery(CONFIG, GET));
    private static final Instruction CHARGE = new Instruction.Emit(EffectType.PAYOUT, 0);

    private final Scenario scenario = new Scenario();
    private int repairCount;

    @BeforeEach
    void forgeRate() {
        scenario.runCommand(FORGER, CONFIG, set(99));
    }

    @Test
    void keepsTheOrderOfWritesFromRootsInDifferentLogGroups() {
        for (int index = 0; index < 20; index++) {
            ServiceKey order = new ServiceKey("s1", "order-" + index);
            Instruction pay = call(createCommand(order, GET, set(1)));
            runTainted(new ServiceKey("s0", "buyer-" + index), new Instruction.Sleep(20), pay);
            runTainted(new ServiceKey("s1", "ticket-" + index), call(createCommand(order, set(2))));
        }
        repairAndResubmit(FORGER);

        for (int index = 0; index < 20; index++) {
            assertValue(new ServiceKey("s1", "order-" + index), 2);
        }
        scenario.assertPromisesHold();
    }

    /** A negative delay stands for a synchronous call. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 1_500})
    void runsAPayoutAfterItsCreditFromAnotherService(long delayMillis) {
        Program credit = createCommand(B, new Instruction.Sleep(100), add(100));
        runTainted(A, delayMillis < 0 ? call(credit) : new Instruction.Send(credit, delayMillis));
        scenario.runFor(2_000);
        Program debit = createCommand(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        runTainted(new ServiceKey("s1", "payout"), call(debit));
        repairAndResubmit(FORGER);

        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresADelayedCreditBeforeItsPayoutWithoutWaiting() {
        runTainted(A, new Instruction.Send(createCommand(B, add(100)), 70_000));
        scenario.runFor(71_000);
        runTainted(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        repairAndResubmit(FORGER);

        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void chargesOnceForTheIdempotentRetryOfAStoppedOriginal() {
        scenario.runCommand(USER, B, set(1));
        Instruction chargeOnce = call(createCommand(B, new Instruction.AtLeast(FIELD, 1, true), set(0), CHARGE));
        ClientRequest original = scenario.startCommand(USER, A, READ_RATE, chargeOnce, new Instruction.Fail());
        assertThat(scenario.waitForOutcome(original)).isEqualTo(Outcome.HANDLER_FAILED);
        long retry = runTainted(A, chargeOnce);
        scenario.runFor(1_000);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(getCause(original.getResponse().requestId())).isEqualTo(MemberBatch.STOPPED);
        assertThat(getCause(retry)).isEqualTo(MemberBatch.RESTORED);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
    }

    @Test
    void holdsTheCancelledEffectOfAChildAndRunsAnAdditionalChild() {
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(FORGER, B, set(0));
        var send = new Instruction.Send(Program.createCommand(A, new Instruction.Emit(EffectType.PAYOUT, 30_000)), 0);
        runTainted(B, send, new Instruction.Sleep(1), new Instruction.AtLeast(FIELD, 1, true), send);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
        assertThat(listPairedStatuses(A)).containsExactly(EffectStatus.HELD);
    }

    @Test
    void holdsAnEffectThatTheOriginalDidNotEmit() {
        scenario.runCommand(USER, B, set(1));
        scenario.runCommand(FORGER, B, set(0));
        runTainted(B, new Instruction.AtLeast(FIELD, 1, true), CHARGE);
        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(scenario.getSimulation().getSink().getDeliveries()).isEmpty();
        assertThat(listPairedStatuses(B)).containsExactly(EffectStatus.HELD);
    }

    @Test
    void givesTheLastItemToTheFirstOfTwoRequestsThatOnlyCheckedIt() {
        scenario.runCommand(USER, B, set(10));
        scenario.runCommand(FORGER, B, set(0));
        Instruction check = new Instruction.AtLeast(FIELD, 10, true);
        runTainted(A, new Instruction.Sleep(100), call(createCommand(B, check, add(-1))));
        runTainted(new ServiceKey("s1", "second"), call(createCommand(B, check, add(-2))));
        repairAndResubmit(FORGER);

        assertValue(B, 9);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresAnAddBeforeTheSetThatHasReplacedIt() {
        long sale = runTainted(B, add(-3));
        scenario.runCommand(USER, B, set(7));
        long reader = runTainted(B, GET);
        repairAndResubmit(FORGER);

        assertValue(B, 7);
        assertThat(getCause(sale)).isEqualTo(MemberBatch.RESTORED);
        assertThat(getCause(reader)).isEqualTo(MemberBatch.RESTORED);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresAnOperationBeforeALaterOne() {
        long mix = runTainted(A, new Instruction.Apply(FIELD, ServiceOperation.MIX, 5));
        runTainted(B, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 5));
        scenario.runCommand(USER, A, new Instruction.Apply(FIELD, ServiceOperation.MIX, 3));
        scenario.runCommand(USER, B, new Instruction.Apply(FIELD, ServiceOperation.KEEP_MAXIMUM, 3));
        repairAndResubmit(FORGER);

        assertThat(getCause(mix)).isEqualTo(MemberBatch.RESTORED);
        assertThat(scenario.readField(A))
                .isEqualTo(ServiceOperation.MIX.apply(
                        ServiceOperation.MIX.apply(Value.ABSENT, new Value.Int(5)), new Value.Int(3)));
        assertValue(B, 5);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresASetOnceItsSuccessorIsUndone() {
        long honest = runTainted(B, set(5));
        scenario.runCommand("eve", B, set(6));
        repairAndResubmit(FORGER);
        assertThat(getCause(honest)).isEqualTo(MemberBatch.RESTORED);

        assertValue(B, 6);
        runRepair(now -> new Selector("eve", 0, now, null, null));
        assertValue(B, 5);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresRequestsWhoseStepsWereInterleaved() {
        ClientRequest first = scenario.startCommand(
                USER, A, READ_RATE, set(1), new Instruction.Sleep(1_000), call(createCommand(B, set(1))));
        scenario.runFor(200);
        long second = runTainted(A, set(2), call(createCommand(B, set(2))));
        scenario.waitForOutcome(first);
        long reader = runTainted(A, GET);
        runTainted(B, set(3));
        repairAndResubmit(FORGER);

        assertThat(getCause(first.getResponse().requestId())).isEqualTo(MemberBatch.RESTORED);
        assertThat(getCause(second)).isEqualTo(MemberBatch.RESTORED);
        assertThat(getCause(reader)).isEqualTo(MemberBatch.RESTORED);
        assertValue(A, 2);
        assertValue(B, 3);
        scenario.assertPromisesHold();
    }

    @Test
    void paysOutOnlyOnceTheCreditThatALaterRepairHasUndoneIsRestored() {
        scenario.runCommand("eve", A, set(1));
        scenario.runCommand(USER, A, GET, call(createCommand(B, add(100))));
        runTainted(B, new Instruction.AtLeast(FIELD, 70, true), add(-70));
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        runRepair(now -> new Selector("eve", 0, now, null, null));
        resubmitRepair(1);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);

        resubmitRepair(2);
        assertValue(B, 30);
        scenario.assertPromisesHold();
    }

    @Test
    void restoresTheRequestsOfAContainedPrincipalAndTheirSuccessors() {
        long contained = scenario.runCommand("operator", B, READ_RATE, set(5))
                .getResponse()
                .requestId();
        long successor = runTainted(B, add(1));
        Responder responder = scenario.getSimulation().getResponder();
        responder.containPrincipal("operator", () -> {});
        scenario.waitUntil("the containment is in force", () -> responder.isInForce("operator"));
        repairAndResubmit(FORGER);

        assertThat(getCause(contained)).isEqualTo(MemberBatch.RESTORED);
        assertThat(getCause(successor)).isEqualTo(MemberBatch.RESTORED);
        assertValue(B, 6);
        responder.liftContainment("operator");
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksATwiceResubmittedForgeryByTheIdOrTimeOfItsOriginal(boolean byId) {
        scenario.runCommand("eve", A, set(1));
        long forged = runTainted(A, GET, call(createCommand(B, add(1_000))));
        repairAndResubmit(FORGER);
        repairAndResubmit("eve");
        assertValue(B, 1_000);

        runRepair(now -> byId
                ? new Selector(null, 0, now, new long[] {forged}, null)
                : new Selector(USER, 0, Ids.getTimeMillis(forged), null, null));
        resubmitRepair(repairCount);
        resubmitRepair(1);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverRestoresAMarkedChildThroughItsSender(boolean resubmitsFirst) {
        runTainted(A, add(1), new Instruction.Send(createCommand(B, add(1_000)), 0));
        scenario.runFor(500);
        long child = scenario.listDurableRecords(B, StreamRecord.Step.class)
                .getFirst()
                .request()
                .id();
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        if (resubmitsFirst) {
            resubmitRepair(1);
        }
        runRepair(now -> new Selector(null, 0, now, new long[] {child}, null));
        resubmitRepair(1);

        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(1));
        scenario.assertPromisesHold();
    }

    @Test
    void acknowledgesAResubmittableRequestOnlyOnceItsOutcomeIsDurable() {
        runTainted(B, add(1), call(createCommand(A, add(1))));

        assertThat(scenario.listDurableRecords(B, StreamRecord.Step.class)
                        .getLast()
                        .outcome())
                .isEqualTo(Outcome.OK);
    }

    @Test
    void keepsALiveDeleteThatArrivesDuringTheResubmission() {
        runTainted(A, new Instruction.Sleep(1_000), call(createCommand(B, set(5))));

        repairAndStartResubmission();
        scenario.runCommand(USER, B, new Instruction.Put(FIELD, Value.ABSENT));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @Test
    void appliesALiveWriteAfterARestoredReadModifyWrite() {
        runTainted(A, call(createCommand(B, GET, new Instruction.Sleep(1_000), set(5))));

        repairAndStartResubmission();
        scenario.runCommand(USER, B, add(7));

        scenario.assertPromisesHold();
        assertValue(B, 12);
    }

    @Test
    void pairsTheExecutedEffectAndHoldsTheCancelledOne() {
        runTainted(B, CHARGE, new Instruction.Emit(EffectType.RESERVATION, 5_000));
        scenario.runFor(1_000);

        repairAndResubmit(FORGER);

        scenario.assertPromisesHold();
        assertThat(listPairedStatuses(B)).containsExactlyInAnyOrder(EffectStatus.UNCHANGED, EffectStatus.HELD);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
    }

    @Test
    void undoesARestoredChildWithItsSender() {
        scenario.runCommand(
                "buyer", B, new Instruction.Send(createCommand(A, READ_RATE, call(createCommand(B, add(3)))), 0));
        scenario.runFor(1_000);
        repairAndResubmit(FORGER);
        assertValue(B, 3);

        runRepair(now -> new Selector("buyer", 0, now, null, null));

        scenario.assertPromisesHold();
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @Test
    void repeatsNoEffectInASecondResubmission() {
        scenario.runCommand("eve", B, set(98));
        long charge = runTainted(B, GET, CHARGE);
        scenario.runFor(1_000);

        repairAndResubmit(FORGER);
        repairAndResubmit("eve");

        scenario.assertPromisesHold();
        assertThat(getCause(charge)).isEqualTo(MemberBatch.RESTORED);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30_000})
    void restoresEachStepOnceAcrossACrashOfACallee(long outageMillis) {
        Instruction addToB = call(createCommand(B, add(1), CHARGE));
        runTainted(A, addToB, new Instruction.Sleep(1_000), addToB);
        scenario.runFor(1_000);

        repairAndStartResubmission();
        scenario.getShard(B).getProcess().crash();
        scenario.runFor(outageMillis);
        scenario.getShard(B).restart(SimulatedStore.Recovery.UNFLUSHED_LOST);

        scenario.assertPromisesHold();
        assertValue(B, 2);
        assertThat(scenario.getSimulation().getSink().getDeliveries()).hasSize(2);
    }

    @Test
    void failsALaterAddThatARestoredChildMakesOverflow() {
        runTainted(A, add(1), new Instruction.Send(createCommand(B, add(1)), 0));
        scenario.runFor(500);
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        scenario.runCommand(USER, B, add(Long.MAX_VALUE));

        resubmitRepair(1);

        scenario.assertPromisesHold();
        assertValue(A, 1);
        assertValue(B, 1);
    }

    @Test
    void refusesToRestoreRequestsWhoseStepsHaveExpired() {
        Scenario expiring = new Scenario(5_000);
        expiring.runFor(2_000);
        expiring.runCommand(FORGER, A, set(99));
        expiring.runCommand(USER, B, call(createCommand(A, GET, new Instruction.Add("sales", 1))));
        Administrator administrator = expiring.getSimulation().getAdministrator();
        administrator.createRepair(now -> new Selector(FORGER, now - 1_000, now, null, null), false, _ -> {});
        administrator.submitAfter(7_000_000, new MetadataCommand.Apply(1, Long.MAX_VALUE));
        expiring.waitForDone();
        expiring.runFor(2_500);

        administrator.createRepair(RepairKind.RESUBMIT, _ -> Selector.NONE, 1, List.of(), true, _ -> {});

        expiring.assertPromisesHold();
        assertThat(List.copyOf(expiring.getCluster().getDurableState().getRepairs())
                        .getLast()
                        .state())
                .isInstanceOfSatisfying(
                        Repair.Cancelled.class,
                        cancelled -> assertThat(cancelled.reason()).contains("retention"));
    }

    @Test
    void restoresManyRequestsOnlyOnce() {
        for (int index = 0; index < 600; index++) {
            runTainted(new ServiceKey("s0", "k" + index), call(createCommand(B, add(1))));
        }

        repairAndResubmit(FORGER);
        resubmitRepair(1);

        scenario.assertPromisesHold();
        assertValue(B, 600);
    }

    private long runTainted(ServiceKey key, Instruction... instructions) {
        Instruction[] program =
                Stream.concat(Stream.of(READ_RATE), Stream.of(instructions)).toArray(Instruction[]::new);
        return scenario.runCommand(USER, key, program).getResponse().requestId();
    }

    private void runRepair(LongFunction<Selector> createSelector) {
        scenario.runFor(10);
        scenario.getSimulation().getAdministrator().createRepair(createSelector, true, _ -> {});
        repairCount++;
        scenario.waitUntil("the repair is done", () -> getDurableState().getDoneEpoch() == repairCount);
    }

    private void startResubmission(long repairId) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(RepairKind.RESUBMIT, _ -> Selector.NONE, repairId, List.of(), true, _ -> {});
        repairCount++;
    }

    private void resubmitRepair(long repairId) {
        startResubmission(repairId);
        scenario.waitUntil("the resubmission is done", () -> getDurableState().getDoneEpoch() == repairCount);
    }

    private void repairAndStartResubmission() {
        runRepair(now -> new Selector(FORGER, 0, now, null, null));
        startResubmission(1);
    }

    private void repairAndResubmit(String principal) {
        runRepair(now -> new Selector(principal, 0, now, null, null));
        resubmitRepair(repairCount);
    }

    /** Returns the request's cause in the last repair. */
    private long getCause(long requestId) {
        return getDurableState().getClosures(0).getLast().findCause(requestId);
    }

    private List<EffectStatus> listPairedStatuses(ServiceKey key) {
        return scenario.listDurableRecords(key, StreamRecord.EffectsPaired.class).stream()
                .filter(record -> record.epoch() == repairCount)
                .flatMap(record -> record.pairings().stream())
                .map(EffectPairing::status)
                .toList();
    }

    private void assertValue(ServiceKey key, long expected) {
        assertThat(scenario.readField(key)).isEqualTo(new Value.Int(expected));
    }

    private DurableState getDurableState() {
        return scenario.getCluster().getDurableState();
    }
}
